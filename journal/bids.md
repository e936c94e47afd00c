# Bids for the users' lane

**The problem.** Senders took turns in the users' lane, and an account costs a dollar. Two attacks were shown on the real
pool. Penniless accounts parked 131,072 calls that never fitted, and a funded user was refused 4,000 times of 4,000 by
blocks that were empty. And $39 of calls bought an epoch's steps in its first two minutes, after which 260,000 accounts'
free overdrafts kept a real withdrawal out until it expired. In a bank run with stuffers, the busiest accounts waited 81 seconds.

**The choice.** A move may carry a tip, and the highest tip for each unit goes first ([protocol.md](../docs/protocol.md#a-withdrawal)).
Each sender pays its own bid. A base fee that moves with demand, as on Ethereum, was not built: it would be one more
rule that must be trusted, it reacts a block late, and it would have to make an exception for free withdrawals.

**Traps.** Each of these was found by asking how a bid could wait in the pool and never be paid.

- *A block's steps counted every message.* The largest call needs all of them, so one free withdrawal in each block would
  have kept it from ever fitting, and it would have held up all lower calls for nothing. Only calls count now.
- *Lower calls must wait behind a higher one.* If they could pass it, they would use the steps as fast as those are
  released, and a large call would starve at any price. The cost is that a call which expires just before it would fit delays the
  others for free, by at most the 29 blocks in which the largest call's steps are released.
- *A buy can empty its sender's balance,* after which that sender's other bids fail for nothing, after they have evicted
  bids that would have succeeded. So a waiting buy counts with the prices of its offers.
- *A new account has never had a free withdrawal,* and so would go ahead of everyone for a dollar. It starts as if it had had one in the
  epoch before.
- *Copies of a move* need a place for each answer. Sixteen are kept, and a later copy is refused; refusing the oldest instead
  would let anyone who has seen the move knock out its sender's own call.

**Equal bids still take turns,** by the number of moves that their sender has ahead. So a chain on which nobody tips behaves as before,
and eviction takes the tail of the busiest sender first.

**One function prices a move.** The pool has to know that a move would succeed. Trying it in a draft would need the ledger's write
lock for every arrival, and a second set of checks would drift from the first. So the ledger's checks for user moves were
gathered into `terms`, which changes nothing, and both the draft and the pool call it.

## Measured

Both attacks are kept as tests, at the reference constants, in `pool/attacks_test.go`. Beside the parked calls, the user's 4,000 moves are each
in the next block. Behind 260,000 overdrafts the free withdrawal is saved after 127 blocks.

These are from one 8-core machine a run, with 3 million accounts and 3.8 x 10^9 steps of the users' own calls:

| | `bank-run.toml` | `sybils.toml`, with blocks of 1 s |
|---|---|---|
| against the users | stuffers who fill 90 blocks | 500,000 accounts that keep all three queues full, with 344,064 moves |
| the users' tip; the attackers' | 2 cents; 1 | 2 cents; 1 |
| from request to saved, 99th percentile | 2.0 s, where it was 80.8 | 1.1 s |
| the most blocks that a withdrawal with a tip waited | 1 | 1 |
| one free withdrawal, sent when the free queue was full | | 256 blocks; the bound is 1,954 |
| the largest replica | 1,638 MiB | 1,936 MiB |

The free withdrawal is so far inside its bound because free ones had half of a whole block, 1,024 slots, and it got into the queue at once.
The bound is for a game lane that is full in every block, and for a user whom every sybil gets ahead of.

**A sybil hangs up.** A sybil is one of an attacker's many accounts. Our first idea for the attacker was to keep a call open for each move, as the stuffers do. That would be 344,064
calls. But a move stays in the pool when its sender has gone, so the sybils wait two blocks for a refusal and then leave.

**Free overdrafts do cost others something.** They were 306,000 of the epoch's 346,000 withdrawals, so its pages took two blocks and not one. The dispute bound allows for
that. `sybils.toml` at first had the limit of `quiet.toml` on the longest wait, 303 blocks, which assumes one block of pages, and failed with 304.
A second run gave the same waits. We raised the limit to 304 and asked for exactly two blocks of pages, but a review found that one block looser in all, so it is 303 again.
Three later runs took 303, 303 and 304, so **the scenario still fails at times.** In the last, the claim was confirmed one block later than it could have been. We have not traced why.

**On a short trace, free withdrawals could outbid everyone.** They need not wait for steps to be released. That is harmless at the reference constants, where a whole
block of them takes a ninth of what a block releases. But with 2^22 steps, 50,000 sybils used up every epoch in its first blocks. Of the 32,254 messages of one, 7 were
not withdrawals, and calls and deposits with higher tips waited for up to six epochs. Two cures were weighed:

- *Free withdrawals get only their sure share while a tipped call waits.* Then one parked call with a tip of a cent would cut them from 1,024
  a block to 256, at the reference constants too.
- *While anyone tips, they get an eighth of what a block releases,* or their sure share if that is more. This changes nothing at the reference
  constants, or on a chain where nobody tips, and was chosen. In the same drill, all the calls and deposits then landed in their own epochs.

Withdrawals and transfers that pay their fee can still use up a short trace, at a cent each. That is possible only if a block full of them takes
more steps than a block releases. At the reference constants it takes a ninth.

**An overdue epoch can still be filled.** Once its scheduled blocks have passed, all its steps are released and none are kept back for later blocks. It can
then run out of steps or messages, and no tip helps until it closes. At the reference constants an epoch is overdue only if a game lasts three times its
bound. A drill's short epochs often are, so a drill with sybils makes them longer than the window.
