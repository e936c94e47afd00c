# Bug 149: a keeper could not see a failure that nobody had waited for

**How it showed.** It was found by reading the fix of bug 146. `timeout` runs out just as a command that has succeeded is exiting, and the program above waits for `timeout` only 20 s later or more.
The [keeper](bug-105-timeout-fails-a-command-that-is-exiting.md) has given up by then, and leaves the order deleted. The retry pays again.

**The cause.** The keeper inherits a pidfd without its process's number, and so cannot read from `/proc` how that ended.

**The fix.** The number is asked of the kernel, which gives it for any pidfd in `/proc/self/fdinfo`. The keeper also stops waiting as soon as it knows how `timeout` ended, whether or not anyone has waited for it.

**The tests.** `TestAnInheritedPidfdShowsAFailureThatNobodyHasWaitedFor`, and on real processes `TestACommandWhoseTimeRunsOutUnwaitedForPaysOnce`, which paid twice before the fix.

**What it cost.** One more read of `/proc`.

**The attack on the fix.** On real processes, a keeper that was sent SIGTERM while it waited swallowed the next payment. That is [bug 302](bug-302-a-keeper-that-was-told-to-stop.md).
