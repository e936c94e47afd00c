# Bug 830: a seat that had been given up could be asked for a move

**How it showed.** By reading. The checker wants the sender of a split or a proof to have held a seat since the close, and [a review](../review-of-refunds.md) feared a false violation from a port that lags two blocks.

- With the leader alone hearing, no port can lag. The leader hands its port the seats after each block, before it asks anything, and the port hangs up on those that are gone.
- With [`hearing`](../hearing.md), one can. A replica takes its questions from the leader's call, and its seats from the leader's head. Those are flooded apart, and a head whose list of seats has not come is passed over.

So the violation would have been true: someone with no bond in that game could have had a move placed. It would have been a move that was due and right, so no money was at stake.

**The options.**

| | |
|---|---|
| Let the checker allow some blocks of lag | Nothing bounds the lag, and the check gets weaker. |
| Refuse a pooled move whose sender the call does not list | A seat may be given up after it has answered. Replicas would then disagree on what is settled, and a round could not close. |
| **Ask only the seats that the call lists** | Chosen. A claim already went by that list. |

A question now rests on one call, which has both the game and the seats after one block. So whoever answers it held a seat during that game, however far the port lags. The checker is unchanged.
It forgets the seats at each close, which is exact only while no epoch closes during a game.

**The test** is `TestASeatThatTheCallDoesNotListIsAskedForNoMove`, which failed before.
