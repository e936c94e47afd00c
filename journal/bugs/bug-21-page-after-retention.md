# Bug 21: after the retention the page swallowed a payment

**How it showed.** A user came back after the retention and signed a payment equal to one that had been refused. Nothing was paid, and the page said for ever that it was being sent.

**The cause.** The page had no state for "pruned". It kept the dead order as refused, and used it in place of the new one.

**The fix.** Such an order ends as "too old to tell". Before the page uses a refused order again, it asks the ledger whether that is still alive. An order past its expiry is shown as being checked.

**The test.** `TestThePageMakesAPaymentThoughAnEqualOneWasRefusedLongAgo` and `TestThePageDoesNotSayThatAnOldSavedMoveIsInNoBlock`.

**What it cost.** The page's storage goes to version 3, and keeps its contents. A tab with the older page must be closed first.

**What failed.** The new state alone leaves a race with a user who signs before the page has asked about the old order.

**The attack on the fix.** Only read, for a refused order that is saved, expires or is pruned while its user signs again. Nothing was found.

Later, in Chromium against real processes: the page stayed open, and could not look up its refused order until that had been pruned and the user had signed an equal payment.
With the lookup let through a second later, the payment was made once. With it cut for good, the page said that nothing was sent, and a later signing paid once. It held.
