# Answering a lie in its own block

> **This code has been taken out.** It was written for plain bisection, in which a path is 34 moves. With [wide splits](../wide-splits.md) a path is
> 6 moves, and nothing is sent in advance. Answering in advance also [made a validator take 5 GB](../worst-attack.md#the-validator-that-took-5-gb).

**Problem.** A validator that answers every due node in the next block still loses one tick at each
height, because the true claim's timer stands still from the block that rivals a node to the block that
answers it. Confirmation by elimination hides that only when every lie is refuted inside the window. A
liar who enters late, moves at the last moment or walks away cost every user 32 or 33 blocks.

**Options.**

1. *Hold moves back, so that blocks stay just short of full and count as ticks.* On paper it saves about
   42 of the flood's 86 full blocks and gives each lie the same 42 ticks. Not built: it sells the safety
   margin, and does nothing about a single lie.
2. *Let an unrivaled node be bisected.* That changes the rules, and breaks the bound on moves.
3. *Send the answer before it is due.* Which true nodes a liar can rival in the next block is plain from
   the graph: the claim while entry is open, and the children of a node whose rival is yet to be bisected.
   The validator sends their answers in every block, and the pool gives a move that is refused as
   `unrivaled` or `unknown_node` one more try after all the others. No rule changes. A refusal takes no
   slot, and if the answers are censored the node falls due as before.

We chose 3.

**Measured** with `kestrel drill` on five replicas, 2^32 leaves, a window of 100 ticks and 300 ms blocks,
one run each on a busy machine. The figure is `excess_blocks`, which is the longest wait less the window. It cannot be
below 2, since one block is needed to claim and one to pay. [The scenarios' page](../../docs/scenarios.md) explains the attacks' names.

| attack | next block | one height in advance | two heights |
|---|---|---|---|
| 1 lie, `last_block` | 34 | 3 | 2 |
| 300 lies, `last_block` | 35 | 2 | 3 |
| 20 lies, `last_moment` | 35 | 3 | 2 |
| 20 lies, `walk_away` | 34 | 12 | 2 |

**A wrong guess.** One height looked like enough, and the 12 looked like a busy machine, until three more
runs gave exactly 12. The attacker sees that its next node will be born rivaled by ours and bisects that in
the same block, which caught us up at every third height. Two heights cost 6 moves a lie in each block
instead of 2, and keep us ahead of anything that the attacker can see.

**A second wrong guess: that it is free.** Playing ahead lets the liars play ahead too, so 500 lies that
used to fit the lane (1,000 moves a block) now filled it. Blocks from the claim to its confirmation, beyond
the window, for 500 lies over 2^26 leaves:

| attack | never ahead | always ahead | ahead unless it would fill the lane |
|---|---|---|---|
| played out at once | 0 | 6 | 1 |
| `last_block` | 18 | 0 | 0 |
| `walk_away` | 26 | 0 | 2 |

So while there is still time to refute every lie, the reach is cut to what the last block's traffic allows.
Against 2,400 lies all three took 63 to 65 blocks (70 or 71 from `last_block`): the lane is full whatever we do.

**The attacker then learnt to guess ahead** (see [attacker.md](../attacker.md)), which stops the timer once for
every reach + 1 heights. So late in the window, when refuting comes too late, the validator goes up to eight
heights ahead, as far as two lanes' worth of moves allows. This is `excess_blocks` again, with blocks of 500 ms:

| attack | two heights | up to eight |
|---|---|---|
| 1 lie, `last_block` | 9 | 3 |
| 20 lies, `last_moment` | 10 | 3 |
| 300 lies, `last_block` | 12 | 12 |

**Limits.** This is a race that the promises do not rest on. The attacker in the last table guessed five heights. When
it guessed its whole path instead, one late lie cost 5 blocks, 20 lies at the last moment cost 3, and 300 late lies cost 15. The claim's total is its weakest
path, so answering some threats is worth nothing, and above about 1,500 lies none is answered in advance.
Liars who move together then fill the lane, and no clock runs; those who move a few at a time still cost up
to a tick a height.
