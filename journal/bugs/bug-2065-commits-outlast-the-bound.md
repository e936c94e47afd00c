# Bug 2065: commits outlasted what the bound allowed

**Found by** a reading of the known limits, as row B1.

**Cause.** The estimate of slow blocks gave every commit 0.5 s, and the promise left out slower ones. Between distant replicas a large block takes longer. That helps no lie.

**Timed.** No liars of ours could fill a lane with proofs until they had [volleys](bug-1602-stuffing-fills-too-few-blocks.md). `far-seat proofs 1600` then ran once, with every process on five cores.

| a block of | blocks | from its cut until it was applied |
|---|---|---|
| under 7 KB | 3 | 0.10 to 0.11 s |
| 0.3 MB | 3 | 0.14 to 0.15 s |
| 0.5 MB | 17 | 0.16 to 0.57 s |
| 3.4 to 3.7 MB | 7 | 0.38 to 0.63 s |
| 6.5 MB | 2 | 0.97 to 1.01 s |
| 8 MiB, the largest lane | 7 | 0.90 to 1.42 s |

**Fix.** A second estimate charges 0.32 s, which allows for a megabyte of users' moves, and 0.16 s for each megabyte of the lane. One small block took 0.17 s more than that, and the other 38 less. It gives 18 more blocks, or 16 on an hourly chain, which `kestrel params` prints as `far_blocks`. The promise no longer leaves such commits out.

Five plans of the greedy liars reached at most 692 blocks with those commits. So we know of no attack that passes 700, but the estimate is what we can stand behind.

| to keep 700 there too | why not |
|---|---|
| Fewer slots for users in a large dispute | With none at all, the estimate is still over 700. |
| Pages add no debt | The honest seat would need 44 blocks for them on its worst path. |
| Call a round before its block has committed | It changes the argument for every tick, to save 18 blocks in 700. |
| State 720 for every chain | It weakens a promise that holds for near replicas. |

**Cost.** None at run time. A forecast's `latest` is still that of near replicas, so in those 18 blocks it would say that the withdrawal is overdue.

**Open.** A second reader held that a true bound of 718 does not keep the promise of 700. So `TestDistantReplicasKeepTheDisputeBound` stays marked.

**Tests.** `TestTheBoundAllowsForTheCommitsOfThePromisedNetwork` and `TestGreedyLiarsStayWithinTheBoundOfDistantReplicas`.
