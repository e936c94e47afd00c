# Bug 475: a replica that could not read its state called itself whole

**How it showed.** A tester of the core found it, on real processes. One replica's files of states lost their permissions. A validator that had lost its disk reached only that replica, and never got the state.
The replica stayed `ready`, and a lie took half the escrow.

**The cause.** A read that failed for a reason other than damage left the part counted as held. So the replica neither fetched it again nor borrowed it for a seat.

**The fix.** A part is lacking for as long as its last read has failed. The replica then borrows it, fetches it again, and counts as a lost disk. The file is still tried, so a fault that strikes every replica at once loses nothing.

**The test.** `TestAPartIsLackingForAsLongAsItCannotBeRead` failed before the fix. The tester's case was played with it at a follower and at the leader, and the truth won both.

**What it cost.** A replica that runs out of open files for a moment may fetch a part that it has.
