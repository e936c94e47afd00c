# Why real liars filled fewer blocks than simulated ones

**The problem.** `worst.toml` and `storm.toml` require 30 full blocks, so that a weak attack cannot pass for a strong system. With no network the attacker filled 33.
On real processes it filled 28 to 31, and the drills failed for that about one time in three.

Two fixes had been made on guesses. One stopped idle liars from leeching, which weakened the flood, and was undone. The other passed a move on when a
liar's backing was full, and `worst` still filled 29. My own guesses were that forging took too long, or that answers missed their round.

**What the record showed.** I listed each block of one `storm` at `66e3bc8`, with its moves by height and its senders. It filled 30, and five more blocks were part full.

| block | moves | why |
|---|---|---|
| 67 | 1,210 claims | While the liars held only claims they had no bait for leeching, and looked through all their moves for some at every question. That took 3 s under their one lock. |
| 84, 85, 87, 89 | 1,309, 721, 194 and 50 | They had run out of moves that were due. |

Forging and answers were both on time. But every liar backed all that it had, and the quickest were heard first, so they went down the tree while others stayed at its top: block 77 held moves of all six heights.
Besides, about one seat in eight seldom got a turn, since it was also flooding. A node's halves are due only once its rival has been split too, so each slow seat held up others. The
last 2,000 splits therefore came in chains, a few hundred at a time. The simulation has none of this, since it hears every seat, and oldest moves first.

**The options.**

| | result |
|---|---|
| Hold all moves until a lane is ready, and give each to three seats. | Not built. A seat whose moves were all taken first is never asked, so it keeps its backing, and loses its next turn too. |
| Deal the moves out afresh after each block, and offer whole heights from the top. | 32 with no network. Once all proofs are on offer, the last splits get in among them only a tenth at a time. |
| **Deal afresh, and offer the highest lane and a half.** | 33 with no network. |

Moves are worked out as soon as they are due, and any liar answers for any that is on offer. The rule that proofs only top up a block is now a case of this one.
The bait is chosen once in a block. No flood has changed, and a leech has more room for bait, since it backs about 12 moves of its own where it backed up to 32.

**Measured** at `a213a99`, one run each: `worst` filled 33 blocks and `storm` 32. [The results](../docs/results.md) have the later ones.

A test shuts out a fifth of the liars once they have claimed. The old attacker then filled 15 blocks of its 30, and the new one loses none.
