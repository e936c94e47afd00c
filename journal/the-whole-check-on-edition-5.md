# The whole outside check, on edition 5

No whole run had been made since votes, the kernel, witnesses, offers and assets. There were two, after the last change to the product's code.

## The first: seed 20079, at `bfa26c25`

It took 34 minutes, and played 810 faults and 2.4 million calls in 27 chains and episodes. **No promise was broken,** and each control failed as it must. Forecasts (P76), which had broken on crowded cores, held everywhere.

It still exited 1. Three chains failed the check's tests of itself, and both causes were luck that a quicker machine took away.

| chain | what failed | the cause | the new test |
|---|---|---|---|
| `fourth`, `repriced` | One planted error had no line to be planted in. | It needs a payment for which the scripted user's command exits 0. That user stops its first tries at random, and they had nearly always paid by then, so the last one rightly exits 3. Three other chains had just one such line. | The same user also makes a payment every 6 s that it does not stop. |
| `eighth` | No block had to be given up. | The theme wipes the replicas that prune, and hoped that one would prune before it had fetched every old block again. All 24 wipes fetched everything, so the last copies were never destroyed. | After one wipe each, it waits until those replicas have deleted the whole file. |

Someone else read each change. My first mending of the user left every eighth payment unstopped, which thinned the load, so it adds payments instead.
The new theme weakened a planted error, which now named a block outside the damaged file. A second one plants floors below the block that was given up.

`fourth` and `repriced` passed with the mended user, on their old seeds.

**It needs more cores than it takes.** Eight chains kept 20 cores 94% busy, so after four minutes I gave them 26, of which they used 22. The second half of a run needs under 16, since a chain's judge holds its place but uses one or two cores.

## The second: seed 49927, at `8a8b5c68`

The product's code was the same. By mistake I started this run twice at once, and the second copy ran out of the kernel's 128 fanotify groups. I stopped both after a minute, before any verdict of a chain that had played, and began again.

It took 34 minutes, with seven chains at once on 20 cores, and played 815 faults and 2.5 million calls. **It exited 1:** 25 of the 27 were as they must be, and two were not.

`eighth` found a bug, which is below. `ninth` reported wrong balances, and that was my own mending. The picky guest gives one cent of any transfer of 1,000 or more that is a multiple of 7 to the last depositor. The script's new payments began at 1,001, from a key that the judge does not follow.
A second reader added those three cents to the judge's books, and all 2,587 broken cases held. The script now skips multiples of 7. `ninth` then passed by itself, on the same seed.

So on two new seeds no money was lost or misreported, and still no whole run on edition 5 has exited 0.

### Bug 4100

The new `last_copies` did destroy the last copies, and so found something. In `eighth` the five replicas took 59 s to be sound again, and the rule allows 45.

Replica 2 had lost blocks 1 to 1,023. It was restarted with `keep_from = 1024` at height 1,386, as the runbook says, and went on asking for block 1,023 until height 1,495. Its next start replayed from 1,494, so it had just then taken a snapshot.
The archive never lets go of the blocks that follow the older of its two snapshots, in case the newer one is damaged. Here those blocks were the lost ones, so it was keeping nothing. Snapshots of a quiet chain are about 256 blocks apart. The older one's height is inferred from that, and a test of the archive shows the same.
The old theme lost only much older blocks, and never met this.

Nothing more was lost, no answer was wrong, and blocks and payouts went on. But the operator follows the runbook and sees no effect for a while.

It is open, with a marked test. The fix that suggests itself is to drop a snapshot once a block after it is given up. That changes what a restart may rely on, and there was no time to have it attacked and to run the check again. The theme and the rule stay as they are, so `eighth` can fail until it is fixed.
