# 5483: over a slow link, the page could not repeat a payment

**Found by** a model's test of the fix of bug 5381.

**How it showed.** After 40 equal payments, with a round trip of 400 ms, each try of another ended with "The ledger did not answer in time".

**Cause.** The page followed the equal payments one query at a time, from the first, within the 15 s that it allows for signing.

**Fix.** The form's own search has no such limit. It keeps the references that it has followed, and each later search asks about them all in one query.

**Test.** `TestTheWalletSignsWithoutARoundTripForEachEqualPayment`.

**Cost.** Nothing. The first search for a move still takes a round trip for each equal payment.
