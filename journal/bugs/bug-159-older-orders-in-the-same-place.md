# Bug 159: older orders in the place of lost ones

**How it showed.** The author of the fix of [bug 156](bug-156-an-older-copy-of-the-orders.md) read it again, and it was then seen on real processes. A job sent a payment, was killed and was deleted. The next unpacked an older copy of the key's orders in the very same place, and its retry paid again.

**The cause,** which bug 156 shared. A trace refused nothing until the directory of its order was seen to have gone. But nothing in a directory says what it lacks.

**The fix** (`internal/ui/wallet/traces.go`) leaves one rule: a command makes no new order while its payment has a trace whose order it does not have. Traces are no longer closed, and a reference's is like any other.
Reading for that cause found four more ways to pay twice, which the rule closes too:

- A directory that was named with `--orders-dir` had no traces.
- The order was still there, but in another copy of the directory. Only `--anew` beside a command that is running may now pass such an order.
- The older copy held an earlier order for the payment, which had expired. No trace was then looked at.
- A keeper put an order back without its trace.

**The tests** are `TestOlderOrdersInThePlaceOfLostOnesDoNotPayTwice`, `TestOlderOrdersInADirectoryThatWasNamedDoNotPayTwice` and `TestAnOrderThatIsLeftInAnotherCopyOfTheOrdersIsNotPaidAgain`, on real processes. The last two ways in the list have no test of their own.

**What it cost.** One more sync for each move. If an order was deleted by hand, or finished by a user with another home, the next equal payment is refused. The error names the order's id, and the one file to delete.

**What was tried.** Both of bug 156's fixes went by the directory's name, and so missed this.

**What it cannot do.** If the home is lost or rolled back along with the orders, or cannot be written, nothing on the machine remembers the payment. Traces of a directory that was named counted only under the same path, until [bug 555](bug-555-advice-to-name-another-directory.md).
