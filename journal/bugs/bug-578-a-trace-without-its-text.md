# Bug 578: a trace was read before its text was written

**How it showed.** The author of a fix of [bug 575](bug-575-an-order-kept-for-one-that-had-its-own.md) found it, on real processes, in 3 rounds of 113. Of two commands with `--anew` that ran side by side in two directories, one was refused, and told that its orders had gone. Nothing was paid twice.

**The cause,** by reading. A trace was emptied and then written, so another command could find it naming no directory.

**The fix.** A trace is written under another name, and then renamed. If that fails, it is written in place as before.

**The test.** `TestATraceIsNeverSeenHalfWritten` failed before the fix. The script that showed the bug then passed 268 rounds of 268.

**What it cost.** A command that is killed just then leaves a small file, which nothing reads.
