# Bug 567: a leader that could not store a new state kept the lead

**How it showed.** A tester of the core found it, on real processes. The leader's directory of states became read-only, and the validator reached only the leader.
The epoch was paid but never recorded, so no other closed, and a withdrawal waited for good.

**The cause.** An upload that could not be stored was only logged, and the followers could get the parts from nobody else. The fix of bug 478 looked only at recorded states that were fetched from peers.

**The fix.** The store notes each true part that its disk refuses, whoever brought it, and the rule of [bug 566](bug-566-a-leader-that-could-not-read-an-inbox.md) has the leader hand over. It then relays the uploads, as a follower.

**The tests.** `TestALeaderThatCannotStoreAnUploadHandsOver` hung before the fix. `TestOnlyATruePartThatTheDiskRefusesMakesAStoreStuck` checks that a liar's uploads do not count. In the tester's case the withdrawal is now paid.

**What it cost.** A leader whose disk refused a part once hands over if nobody offers that part again in time, though the disk may be sound by then.
