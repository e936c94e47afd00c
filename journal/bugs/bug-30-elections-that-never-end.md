# Bug 30: with flushes of 2 s, no election ended

**How it showed.** All five disks were slow, and blocks went on. The leader paused for 3 s, and no block came until the disks recovered, 67 s later. One slow disk and two dead replicas did the same.

**The cause.** A vote counts only once it is stored. That took longer than the election timeout, so each candidate had moved on to the next term before its votes came.

**The fix.** Each term that ends with no leader doubles the time of the next election, up to eight times the timeout. That covers flushes that are almost hangs. The first leader that is heard of resets it.

**The tests.** `TestAnElectionEndsThoughAVoteTakesLongerToStoreThanTheTimeout`, and `TestALeaderIsElectedThoughEveryFlushTakesTwoSeconds` on real processes.

**What it cost.** After a second split vote in a row, the third try comes after 1.6 to 3.2 s, and not after 0.8 to 1.6. After many fruitless terms a try can take 13 s, even if the disks have just recovered.
A replica that is only cut off starts no term, so its timeout does not grow.

**The attack on the fix.** It was read together with the jump of terms after an accepted loss, which only slows the ticks until a leader is heard. In simulation, elections on links of up to 0.72 s each way did end, but [their winners were deposed](bug-138-no-heir-could-lead-on-slow-links.md).
Later it was attacked in 60 simulated runs, in which each flush took a random time and one or two replicas died. Every election ended. The longest time without a block was 10 s with flushes of up to 1.6 s, 24 s with 2 s, and 48 s with 3.8 s.
