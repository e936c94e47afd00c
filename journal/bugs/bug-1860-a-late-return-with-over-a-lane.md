# Bug 1860: a validator that returns just before a block, owing over a lane, takes a tick more

**How it showed.** At `5104c8c7` the flood at a quarter of the time, with seed 6321, broke `slow_move` in one of three runs on a quiet machine. That was in block 206, for nodes of height 18. We did not have its record.

**The cause.** Say that the validator returns after a round has ended, and just before block R is cut.

1. R takes the few moves that it has given so far. The checker ends its absence there.
2. The round that it missed still allows R+1 to be a tick. A tick [stops one move short of a full lane](../hearing-gates.md), so R+1 takes 1,535 and leaves the rest in the leader's queue.
3. The rest come with the second tick after R. The checker allows one, since [its rule](../checker.md#the-round-in-which-a-validator-comes-back) dates from when R+1 would have been full, and so no tick.

It takes no new leader, slow core or missing path. Had the validator kept its first moves back for a block, it would have passed, with its last move in the same block.

**The test.** `TestAValidatorThatComesBackHasAllItsMovesInByTheNextTick` plays the leader's hearing with blocks of 2 s, and a validator that answers within 20 ms. We once tried every moment of return, 20 ms apart:

| moves owed | fails if it returns so long before a block | the lanes, for example |
|---|---|---|
| 500 | never | |
| 1,741 | 20 to 40 ms | 95, 1,535, 111 |
| 2,247 | 20 to 80 ms | 382, 1,535, 330 |
| 3,184 | 20 to 740 ms | 1,535, 1,535, 114 |

None was more than one tick over.

**Two more runs of that seed** passed. In both the validator owed 1,741 splits of height 18, which came as 1,535 in one tick and 206 in the next, the last that is allowed.
In one those were blocks 204 and 205. So we infer that the failed run got fewer than 206 into block 204.

**On real processes with blocks of 2 s** and a lane of 4, the sequence showed in 6 of 14 small drills: a tick with 3 moves, another with 3, and then the rest. None is a clean case of the verdict.
Six of the 14 passed. Eight, played at once on eight cores, broke `slow_move` with a rebuild that outlasted their absence budget of 8 ticks.

**What it costs.** No money was wrong, and the best lie of those two floods reached 107 ticks of 300. Every move is in by the second tick after R, as if it had fallen due with R.
So by our reasoning, which no model has checked, such a return uses one tick more of the absence budget than the checker counts. That matters only to a validator that spends its whole budgets.

| option | verdict |
|---|---|
| Fill the lane, and make no tick, whenever the queue holds a lane | It would meet the rule, and take about a dozen ticks from each of the largest games. Their limits would have to be tried again. |
| Do so only if a move that stays behind has been due for two ticks | It is narrower, but the leader must then know each move's age. |
| Have the checker spare a tick after a return whose lane is one short of full, within the absence budget | That weakens the rule, and needs a second reader. |

**The fix** is the first, which the design review chose: a block is a tick only if it takes the leader's whole queue. Otherwise it fills its lane. That only withholds ticks, so it helps no lie, and the bound already counts every block that liars can fill.
The checker and the scenario are unchanged, and the test has lost its mark. `flood` then passed once at full size, with a longest wait of 312 blocks. Seed 6321 at a quarter of the time was not replayed.

**What the fix costs.** The largest games take up to one block more for each lane of their moves, which is at most 40. `TestARoundClosesOnlyOnceItsMovesFitOneLaneAndATickLeavesNoneBehind` asserted the old behaviour, and now follows the queue to its end.
`TestEachRuleIsNeeded` takes each rule out of the simulation, and wants a late move. Without debt, and with three sound paths, none is late any more: the moves fill lanes, which are no ticks. We first gave that case one sound path. Its second reader found that the next case implies that, and proposed trouble at every replica instead, with which a move waits 15 ticks.

**This is not [the slow move of seed 4](../long-suite-by-the-real-clock.md).** There one move was due, and the validator had not been away.
A spread censor had begun one block earlier. It holds answers back until the drill has seen the next tick, but only that one block is noted as imposed.
So a drill that lags behind the ledger could censor more blocks than it notes. That is a guess from the code, and has not been tried.
