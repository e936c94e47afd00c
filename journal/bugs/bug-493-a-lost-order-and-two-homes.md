# Bug 493: an order that was deleted under two commands left a trace in one of their homes

**How it showed.** A tester who tried to break the fix of [bug 480](bug-480-a-lost-order-took-its-trace-along.md) saw it by reading, and a test on real processes then showed it. Two commands with two homes shared an order, whose directory was deleted. Both succeeded, and the first one's home was refused that payment from then on.

**The cause.** The fix of [bug 445](bug-445-a-trace-in-another-home.md) covered only an order that was still there.

**The fix** (`finish` in `internal/ui/wallet/once.go`). Both cases wipe the traces in all of the party's homes. It cost nothing.

**The test** is `TestCommandsWithTwoHomesLeaveNoTraceOfAnOrderThatWasDeletedUnderThem`.
