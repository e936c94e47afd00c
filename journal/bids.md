# Bids for the users' lane

**The problem.** Senders took turns in the users' lane, and an account costs a dollar. Two attacks were shown on the real
pool. Penniless accounts parked 131,072 calls that never fitted, and a funded user was refused 4,000 times of 4,000 by
blocks that were empty. And $39 of calls bought an epoch's steps in its first two minutes, after which 260,000 accounts'
free overdrafts kept a real withdrawal out until it expired. In a bank run with stuffers, the busiest accounts waited 81 seconds.

**The choice.** A move may carry a tip, and the highest tip for each unit goes first ([protocol.md](../docs/protocol.md#a-withdrawal)).
Each sender pays its own bid. A base fee that moves with demand, as on Ethereum, was not built: it would be one more
rule that must be trusted, it reacts a block late, and it would have to make an exception for free withdrawals.

**What the first plan missed.** Each of these was found by asking how a bid could wait in the pool and never be paid.

- *A block's steps counted every message.* The largest call needs all of them, so one free withdrawal in each block would
  have kept it from ever fitting, and it would have held up all lower calls for nothing. Only calls count now.
- *Lower calls must wait behind a higher one.* If they could pass it, they would use the steps as fast as those are
  released, and a large call would starve at any price. The cost is that a call which expires just before it would fit delays the
  others for free, by at most the 29 blocks in which the largest call's steps are released.
- *A buy can empty its sender's balance,* after which that sender's other bids fail for nothing, having evicted their
  betters. So a waiting buy counts with the prices of its offers.
- *A new account has never had a free withdrawal,* and so would go ahead of everyone for a dollar. It starts as if it had had one in the
  epoch before.
- *Copies of a move* need a place for each answer. Sixteen are kept, and a later copy is refused; refusing the oldest instead
  would let anyone who has seen the move knock out its sender's own call.

**Equal bids still take turns,** by the number of moves that their sender has ahead. So a chain on which nobody tips behaves as before,
and eviction takes the tail of the busiest sender first.

**One function prices a move.** The pool has to know that a move would succeed. Trying it in a draft would need the ledger's write
lock for every arrival, and a second set of checks would drift from the first. So the ledger's checks for user moves were
gathered into `terms`, which changes nothing, and both the draft and the pool call it.
