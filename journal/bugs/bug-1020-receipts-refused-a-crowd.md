# Bug 1020: a client with many expired orders never finished

**Symptom.** The TypeScript test of a crowd of 200 payers hung in three runs, once the clients had begun to ask for a receipt before they say "expired".

**Cause.** A replica gathered at most 16 receipts at once, and refused the rest as `unavailable`. A client takes that for a failure of the replica, so it ends all its calls there and makes them again at the next, where the same happens. We inferred this from the code, and from the test passing after the fix.

**Fix.** The calls queue. The public port already bounds how many can wait. The TypeScript client also remembers certificates that it has checked, since 200 receipts took it about 12 s.

**Test.** `has 200 orders that expire at once each shown to have`, in `sdk/test/devnet.test.js`. It was written with the fix.
