# Bug 571: a leader that has lost the recorded state, and can call no peer, cannot give it

**Fixed.**

**How it showed.** A tester who attacked the fix of [bug 566](bug-566-a-leader-that-could-not-read-an-inbox.md) found it, on real processes. It takes four faults at once.
The leader loses its files of parts. Its calls to its peers are dropped, except the connections that carry Raft. The validator loses its disk, and it reaches only that leader.
It never got the state, and a lie took half the escrow.

**The cause.** Parts travel only on calls that the replica which lacks them makes. So nothing can bring the state to that replica, or through it.

**What was tried, and failed.** The first form of the fix of [bug 572](bug-572-a-leader-that-read-an-inbox-slowly.md) had this leader hand over. It did, and the lie still won: a follower that can call nobody can neither borrow nor relay.
That also did harm. A validator that had kept its disk, and was playing through that leader, was cut off. So a leader now hands over for a lack only if a peer answers.

**The fix** is in [parts in memory](../parts-in-memory.md). Lost files no longer cost a running replica a part, and it writes them again from memory. A part that it never had comes on a link, which either end may have dialled.

**The tests** are `TestALeaderThatCanCallNoPeerGetsTheRecordedStateAgain` and `TestAReplicaThatCanCallNoPeerGetsANewState`.
