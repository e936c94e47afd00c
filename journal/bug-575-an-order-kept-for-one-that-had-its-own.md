# Bug 575: an order was kept for a command that had its own, and swallowed the next payment

**How it showed.** A tester who attacked the fix of [bug 555](bug-555-advice-to-name-another-directory.md) found it, on real processes, in 3 rounds of 3. Two equal payments were made with `--anew` in two directories, and both commands were stopped. Their plain retries overlapped, and both succeeded.
The next payment in the first directory then said "already made this move", and paid nothing.

**The cause.** A notice or a claim named the payment, and not the order. So the retry that ended first kept its order for the other, which had one of its own and deleted only that. Since the fix of bug 555, commands with `--orders-dir` post these too.

**The fix** (`needOnly` in `internal/ui/wallet/outsiders.go`). Once a command has an order, its notice and its claim are for that order alone. A retry knows this before its first call. If the order proves to be of no use, they are for any order again.
A command whose claim has replaced that of one which ended without an order, as a refused one does, never narrows them. The other's retry may need any order.

**The tests.** `TestRetriesThatOverlapWithAnOrderEachLeaveNoneForTheNextPayment` failed before the fix, and the tester's script now passes. `TestAnOrderStaysForARefusedCommandThoughANewerOneHasAnotherOrder` guards the exception, and passed before too.

**What it cost.** A claim's name may end with an order's id, and such a command's notice lies in other places. An earlier release that runs at the same time, with the same home and another directory, sees neither.

**What it cannot do.** The order still stays if the other command has yet to take up its own, is covered by that exception, or is a `bond` or an `unbond` without an amount. The next equal command then reports the move, and says that it makes no second.

**What was rejected.** The first could delete its order whenever the payment has another trace. But a command that had been refused for the first order would then take the second, whose own retry would pay again.
