# Bug 574: a leader that gives every part slowly keeps the lead

**Fixed.** A tester who attacked the fix of [bug 572](bug-572-a-leader-that-read-an-inbox-slowly.md) showed it, on real processes.

**How it shows.** The leader's disk takes 3.7 s to open each part, and a validator that has lost its disk reaches only that leader. The true claim lost 59 ticks, where the budget for absence was 48.
At 3 s it lost 48, against 9 through a follower that was as slow. The truth won each time, but those states had five or six parts.

**The cause.** Such a leader lacks nothing, and no call takes long enough for the watchdog. A follower would borrow, and a leader does not.

**What was weighed.** A leader could hand over when its reads are slow. But liars choose how much is read, so they could depose one that is only busy.

**The fix** is in [parts in memory](../parts-in-memory.md). No read of a disk is left between a seat and a part.

**The test** is `TestAWipedSeatThatReachesOneReplicaGetsEveryPartWhateverItsDiskDoes`.
