# The checker judges whom the leader waits for

**The problem.** [The leader's policy](awaited-seats.md) is no rule of the ledger's, so the checker passed a record that broke it. Its model was written from rules 36 to 38 of docs/votes.md, before the policy's code was read.
The two are now compared after every block of the random chains: who is awaited, whom a settlement has passed over, and whether one is due. They have not differed.

## Whose leader was it?

A leader of `727021fe` makes careless settlements by design, and a block does not name its leader's release.

| design | against |
|---|---|
| Always blame | Every rolling upgrade, and every stored record, could fail. |
| Blame unless a note excuses it | Stored records and those of `kestrel load` have no such note. |
| The observer asks each replica for its version | It may not follow all replicas, and one can be restarted between two questions. |
| **Blame up to a block that a note names, and count the rest** | Chosen. A drill knows when it first ran another build. For any other record the operator says so, with `--upgraded`. |

`slow_settlement` and `second_window` need no note. An earlier leader makes every settlement that is due too, and who is awaited follows from the ledger alone.

`second_window` used to blame a seat that kept its tokens through a game, even if rule 12 or 22 had excused it from that epoch. It no longer does. It now also blames a silent seat that is awaited with no tokens after such a game, or at any later time.

## A bid that was left out

We wanted a rule for a leader that leaves out a move which bid the rate while there was room. It needs to know that the leader had the move when it built the block.

| evidence in a record | against |
|---|---|
| The move was sent some blocks earlier | The replica that took it may have been paused, cut off or flooded. The notes tell only of the leader and the honest validators. |
| It was answered `expired`, or was saved later | That bounds its arrival only from above, by the answer. |
| A fast exit was answered `busy` | The answer does not name the block that lacked room. |

The disks' ration, which also keeps moves out, is in no record either. So no such rule is exact, and the checker has none.
The leader's property test knows what has arrived, and tries each move that a block left out. `TestALeaderThatLeavesOutABidIsFoundIfThereWasRoom` plants a lost bid there.
