# Bug 149: a keeper cannot see a failure that nobody has waited for (open)

**How it shows.** It was found by reading the fix of bug 146. `timeout` runs out just as a command that has succeeded is exiting, and the program above waits for `timeout` only 20 s later or more.
The [keeper](bug-105-timeout-fails-a-command-that-is-exiting.md) has given up by then, and leaves the order deleted. The retry pays again. No such payment was made on real processes.

**The cause.** The keeper inherits a pidfd without its process's number, and so cannot read from `/proc` how that ended.

**The fix.** None was tried yet. Giving the keeper that number should do.

**The test.** `TestAnInheritedPidfdShowsAFailureThatNobodyHasWaitedFor` shows the cause, and is marked as expected to fail.
