# Bug 401: a restart forgot what had been forgone, and waited for a dead peer

**How it showed.** A tester of the operator's tools found it, on real processes. A pruned chain was given the retention `forever`, and later one replica died. Each of the others that then restarted counted as a lost disk, and after the fourth no replica gave a feed.

**The cause.** Only memory knew that every peer had answered without the old blocks. It was left over from [bug 34](bug-34-longer-retention-and-outage.md).

**The fix.** The archive notes the floor that it settled for in `archive/settled`. After a restart it asks its peers again. If half of them answer, and none has the block below that floor, it settles for the same floor at once.
If any has that block, the note is void, and all must answer as at first.

**The test.** `TestWhatWasForgoneIsNotAwaitedFromADeadPeerAfterARestart` failed before. The tester's script passes.

**What it cost.** One small file, which older releases ignore. A replica that restarts while a restored peer is down does not fetch that peer's old blocks until its next restart.

**What was not done.** The archive could have started at its noted floor, and lowered it as blocks came. But every query relies on a floor that never falls.
