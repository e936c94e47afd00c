# Bug 534: a retry that named a directory which had gone paid again

**How it showed.** A tester who attacked the fix of [bug 531](bug-531-a-retry-that-named-the-directory.md) found it, on real processes. A command was refused, and told to finish another's order with `--orders-dir`.
The other job succeeded and deleted its directory. The retry did as it was told, and paid a second time.

**The cause.** A command that names its directory has traces of its own, and heeded no plain one, even one that led to that very directory.

**The fix.** It heeds those. If the order has gone it is refused, and told to run without `--orders-dir`, which reports the move.

**The test.** `TestARetryThatNamesADirectoryWhichHasGoneDoesNotPayAgain` failed before the fix. The tester's script now makes one payment in each round.

**A second form.** A reviewer of that fix saw it by reading. If a third command has inherited the order, the trace leads to that one's directory, and the retry paid again.
An heir now also leaves a trace for commands that name the last directory. `TestARetryThatNamesADirectoryWhoseOrderWasInheritedDoesNotPayAgain` failed before that. Nobody else has attacked it.

**What it cost.** One more run, in that case.

**Since then,** the fix of [bug 555](bug-555-advice-to-name-another-directory.md) has removed the cause, and this fix's code with it. The tests remain.
