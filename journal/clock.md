# Which tick a node gets when its rival arrives

> The rule still holds. The figures are for plain bisection, with 34 moves on a path; [wide splits](wide-splits.md) have since made that 6.
> T is the window of 300 ticks, and D is the dispute bound, which was then 540 blocks.

**The problem.** Our first rules gave a block's tick to the nodes that had no rival at its *end*. So a
node made in block b and rivaled in block r had r - b - 1 ticks, where BoLD gives it r - b. That looked
like the careful choice, since it lowers every false total. All the tests passed, and the checker, written
from the same sentence, agreed with the game.

The simulator's first 5,000 games broke the bound on confirmation 204 times, and the bound on the wait twice.

**Why.** The tick that the false node does not get goes to nobody. A liar who bisects one block after the
honest side makes the true path lose that block too, at every height. With L blocks to answer:

| a node's tick is judged at the block's | a lie gains, a move | the truth loses, a move | bound on false totals | on the truth's delay |
|---|---|---|---|---|
| end (first rules) | L - 1 | L + 1 | 244 | **312** |
| **start** | L | L | 278 | 278 |

With 312 the true claim could need 612 ticks, and entry reopens at 600. The worst delay would be 539
blocks, which leaves nothing of the slack in D = 540. And against a defender that answers in the next
block, one patient liar would add two blocks a height to every withdrawal's wait, instead of one.

**The choice.** The start, as in the paper. The price is that a lie's total is up to 33 ticks higher, inside
a bound that already allowed for it. A lone claim made in block c is still confirmed at the end of c + T.
One oddity follows: a rival that enters in the very last legal block is in time to lose its bond, but
too late to stop a lone claim, unless that block is full.

The exhaustive search now comes within one tick of the bound on confirmation and never passes it
(`go test ./internal/lab/sim -run EverySmall -v`). `TestTakingTurnsWastesNoTick` holds the rule itself.

**Found in the same run.** A validator that sent its claim again, having lost the answer, was told
`unbonded` or `over_quota`, because its one bond was locked by that very claim. It would have logged that its key
needs a bond. The ledger now answers `duplicate` first.
