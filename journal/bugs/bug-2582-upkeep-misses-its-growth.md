# Bug 2582: `upkeep` can miss its limit on the disk's growth

**Found by** the playing of every scenario, at `e527ebdc`. `disk_growth` was 1.28, where 1.2 is allowed: the peak was 91 MiB by half-way, and 116 by the end. Every promise held.

**Cause.** We played it once more on that commit and once on `3fddd8af`, and listed each replica's files six times a second. They gave 1.15 and 1.04, which clears nothing. But the two releases fill their disks alike:

| MiB, mean of the replicas: `3fddd8af`, `e527ebdc` | 210 to 280 s | 420 to 490 s | 490 to 560 s |
|---|---|---|---|
| the log's write-ahead files | 11, 11 | 21, 21 | 21, 21 |
| blocks | 26, 26 | 28, 28 | 24, 24 |
| the index | 21, 21 | 22, 23 | 24, 22 |

Only the write-ahead files grow after half-way, and they stop at 23 MiB. Pebble keeps a few for reuse, and the scenario restarts every replica in its first half. That spends about 10 of the 18 MiB that the limit leaves.
The rest is chance. A compaction doubles the index for [under half a second](bug-537-a-peak-between-two-samples.md), and the blocks' files rise and fall by about 15 MiB. A run fails if those peaks meet in its second half only. The failed run's samples were not kept, so for it this is inferred: its peak of 116 is a usual one, and its 91 is low.

**Still open.** Nothing leaks, and giving up the reuse of those files would slow every commit. A measure that leaves out the compactions would be steadier: with medians of 3 s the two records give 1.05 and 1.09. It has not been shown to be as strict, so the scenario is unchanged.

**Test.** `TestAPrunedDiskLevelsOffByHalfWay` marks that one limit. `.ci/long` also plays the scenario unmarked.
