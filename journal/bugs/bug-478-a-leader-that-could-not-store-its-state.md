# Bug 478: a leader that could not store its state again kept the lead

**How it showed.** A tester who attacked the fix of [bug 475](bug-475-a-state-that-could-not-be-read.md) found it, on real processes. The leader's directory of states lost its permissions.
A validator that had lost its disk reached only the leader, never got the state, and a lie took half the escrow.

**The cause.** The leader fetched each part, failed to store it, and threw it away. Only a follower borrows parts for a seat.

**The fix.** A leader that lacks some of a recorded state, and cannot store it, hands over. It then borrows, as a follower.

**The test.** `TestALeaderThatCannotStoreARecordedStateAgainHandsOver` hung before the fix. The truth wins the tester's case with it.

**What it cost.** If every replica has this fault, the lead goes round until one is mended.

The rule of [bug 566](bug-566-a-leader-that-could-not-read-an-inbox.md) has since replaced this fix.
