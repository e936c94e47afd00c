# Bug 2893: restarting every replica refilled the ration

**Found by** the tester of the operator's tools, once on real processes.

**How it showed.** With the ration used up, 72 blocks saved 9,216 moves. After all five replicas were restarted, 72 blocks saved 24,320.

**Cause.** The buckets were only in memory, and a starting replica copied them from its peers.

| option | verdict |
|---|---|
| Start with empty buckets if no peer has any. | No. An exodus after a power cut would lose its burst, though nobody had used it. |
| State them in the log, beside the rates. | No. That entry's form is frozen. |
| Work them out from the stored blocks. | No. No block says whether it was rationed. |
| **Each replica stores them in a file.** | Chosen. |

**Fix** (`room/stored.go`). A replica writes `ration.v1` within 2 s of a change, in a goroutine that nothing waits for. A disk that has never been short has no such file.
At a start it merges the file as it does a peer's report. If the file is ahead of its blocks, as after a crash, the buckets are moved back and lack as much as they did.

**On real processes,** five replicas shared a disk of 1.5 GB in memory, and were offered 3,000 transfers a second. All were killed as the burst of about 126,000 ran out.
In 9 blocks after the restart, `ab1bbb85` saved 54,157 moves, and this version 1,164, which is the ration of 128 a block and the free withdrawals. Each was played once.

**What is left.** A crash of all forgets the last 2 s, and a restore from a backup starts with full buckets.

**Test.** `TestARestartOfEveryReplicaDoesNotRefillTheBuckets`. The marked one had a disk that held no files, and spent the ration after its guard had stopped. It now spends it while the guard runs.
