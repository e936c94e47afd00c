# Bug 351: a keeper held its caller's lock

**How it showed.** On real processes. A script had a file open as number 9, as the usual recipe for `flock` has, and the keeper had it open too. So the lock outlived the script, and a next job that does not wait for it could be turned away.

**The cause.** A keeper inherited each file above number 6 that its command had inherited. Since [bug 303's fix](bug-303-a-kill-in-the-last-instant.md) nearly every command leaves one.

**The fix.** The command marks all its files to be closed as the keeper starts, but for the four that it hands over.

**The test.** `TestAKeeperHoldsNoFileOfItsCallers` failed before the fix.

**What it cost.** One system call.
