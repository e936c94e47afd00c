# Bug 533: two commands refused each other, and both retries paid

**How it showed.** The author of the fix of [bug 530](bug-530-the-refused-command-began-first.md) found it with that tester's script, on real processes, in 1 round of 40. Two equal commands, each with a directory of its own, began together, and both were refused. They were run again one after the other, and each paid.

**The cause.** Each left its trace, saw the other's, and took its own order back. No order was then left to stop either retry.

**The fix** (`lockTraces` in `internal/ui/wallet/traces.go`). Plain commands leave a trace and look for others one at a time, so the first goes on.

**The test** is `TestOfTwoDirectoriesThatOrderAPaymentAtOnceJustOneIsRefused`.

**What it cost.** A user's plain commands with one key take turns for two syncs, even if their payments differ. One that is suspended just then delays each of the others by `--timeout`. They then go on without the lock, as they did before.
