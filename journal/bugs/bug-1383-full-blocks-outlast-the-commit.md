# Bug 1383: users' full blocks outlasted the commit that the bound allows

**Seen.** The bound of 700 blocks assumes 500 ms from a block's cut until it is applied. In `BenchmarkExodus` a move takes 12.3 µs of processor time to build and execute on crowded cores, and [6.7 on quieter ones](../intake.md). So 49,152 take 330 to 600 ms.
Their four copies take another 170 ms of a gigabit, or 270 with quotes, and the round trip is up to 160 ms. Anyone can fill a block for $492. This is a sum, and was not timed on real links.

| a commit takes | the estimate with 3,200 claims | with 1,200 |
|---|---|---|
| 500 ms | 697 | 643 |
| 667 ms | 712 | 651 |
| 1 s | 752 | 672 |

It helps no lie, since a slow commit can only cost ticks.

| option | |
|---|---|
| state 760 | That weakens the promise for every chain. |
| small blocks for a while after one that was no tick | An exodus on slow machines would hold itself back. |
| small blocks while the lane is busy | The slow commit comes before the liars' moves, so they would take turns. |
| **small blocks while the games hold many rival claims** | chosen |

**Fix.** While the rival claims are more than an eighth of all bonds, a leader fills only 8,192 slots beside the lane. It is no rule, so nothing stored changes. A wait overlaps three windows at most, so liars who stay below that have about 1,200 claims.

**What it costs.** Liars who burn 401 bonds, or $40 million, slow an exodus to 4,864 a second until their games end. A withdrawal's forecast does not know of that.

**Test.** `TestUsersBlocksAreSmallOnlyWhileAnEighthOfAllBondsIsInDispute` failed before.
