# Bug 176: with two replicas dead and one slow, the lead went round for nothing

**How it showed.** In `TestReplicasThatAreEquallySlowKeepTheirLeader`, with flushes of 2 s at one of the three that were left. The test allowed two elections, and its limit [had been raised to ten](../changed-tests.md) when it failed.
Each election stopped the blocks for 7 to 20 s, since the slow replica had to store every vote.

**The cause.** A leader is not excused for a silent follower, which may be quick, and cut off from that leader alone. So it gave way to heirs that needed the slow replica just as much.

**The fix.** Each follower sends every peer an empty [trial](bug-135-a-leader-excused-for-too-long.md) once in an election timeout, and tells its leader who does not answer. A replica that answers no follower counts as one that stores nothing.
If three sound replicas reach each other, a leader with a majority hears at least one of them, and so counts none of the three that way.

**The tests.** The limit is two again. `TestReplicasThatAnswerNobodyCostNoElection` allows none.

**What it cost.** Each follower sends four small messages in 0.8 s, and each is answered. A heartbeat and its answer are 12 bytes longer.

**The attack on the fix.** In simulation one or two replicas died, and every flush of the rest took a random time, of up to 3.8 s. Once there was a leader, no run of 100 blocks had more than one election. Before the fix one had four.
