# Bug 159: older orders in the place of lost ones (open)

**How it showed.** By reading the fix of [bug 156](bug-156-an-older-copy-of-the-orders.md), and then on real processes. A job sends a payment, is killed and is deleted. The next unpacks an older copy of the key's orders in the very same place, and its retry pays again.

**The cause.** The directory that the trace names is there, and lacks the order. So does one from which the owner has deleted an order on purpose, as the command tells him to if he wants another payment.

**The test** is `TestOlderOrdersInThePlaceOfLostOnesDoNotPayTwice`, which is expected to fail.

**What was tried.** Both of bug 156's fixes go by the directory's name, and so miss this. A trace that refused whenever its order's file had gone would close it.
But it would also refuse after a deletion on purpose, and after another user had finished the order. That has not been built. With `--reference` the retry is refused.
