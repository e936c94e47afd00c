# Bug 39: a follower whose log hung queued writes without bound

**How it showed.** After one block and 20,000 queries at another replica, 20,002 writes waited in the follower's memory.

**The cause.** Each barrier anywhere makes a heartbeat. The answer of a follower that lags brings it an empty append, and Raft holds the answer to that behind the disk, as a write of nothing.

**The fix.** With 256 writes under way, a replica drops empty appends. With 1,024 it drops every message whose answer would wait for the disk, and stands for no election, which was a second and slower leak.
It still answers heartbeats. Raft repeats what is lost.

**The tests.** `TestQueriesElsewhereDoNotFillTheMemoryOfAFollowerWhoseLogHangs` and `TestALogThatHangsCollectsNoWritesForEver`.

**What it cost.** A follower that has dropped entries needs one more round trip to catch up, once its disk answers.

**The attack on the fix.** It held on five real processes. A follower's log was frozen for over a minute, under 12,000 queries elsewhere and a pause of each other replica. Its heap grew by 3 MB, where the old program's grew by 31 MB under 22,000.
Once thawed it was ready at once.
