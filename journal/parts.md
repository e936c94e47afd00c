# One way to catch up

**Problem.** A state, an inbox and a game's graph were each downloaded in their own way, with their own timeouts, and two thefts came from waiting for one
replica. An inbox could be checked only once all of it had come. A provider replayed blocks instead, and a validator that was asked for a verdict executed each epoch twice.

## An inbox as parts

A state has an index, which vouches for its parts. An inbox grows with every block, so that does not carry over.

1. *An index for each root.* It has 1,024 hashes, so a node that missed three messages would fetch 32 KiB, and need a second round trip.
2. *Whole parts of 2,048 messages, each with its path.* One round trip, but up to 64 KiB for those three messages, in every block, to each of 200 seats.
3. *Any first message, with the roots of the full subtrees before and after.* Full subtrees never change, so a replica that has moved on can prove a part against any earlier root.

We chose 3. Its danger is that a hostile seat can name millions of different parts, and have each compressed afresh. So only a part with all 2,048 messages is compressed,
once, and the caller's proof is put in front. Any other goes as it is, and an honest node needs at most two of those. The messages are in memory, and are read back from the archive's index after a restart.

| `go test ./internal/replica/partstore -bench Inboxes`, with 2^21 withdrawals, on a busy machine | time | bytes |
|---|---|---|
| adding a full block, which is done under the ledger's lock | 0.5 ms | |
| a full part, of 65,536 bytes before packing | 28 µs | 17,090 |
| the longest that is not packed | 22 µs | 66,433 |
| one message, which costs most for each byte | 9 µs | 1,217 |

## The downloader

It asks every replica for the most needed part that nobody owes, and when there is none, for one that the fewest owe. That needs no timeout, but three things had to be added.

- **A replica that hangs with an inbox's first part** would keep every message from being executed until the last had arrived. So a part counts as unasked once 100 others have overtaken it. That is a count, and not a time.
- **Parts that nobody has** would take all four of a replica's calls for ever. So what a replica has declined comes last for it.
- **Resting a replica that lacks a part** was the first plan. But followers fetch a new state while it is still reaching the leader, and most of their early questions are answered "lacking". At 40 questions a second, one pass over 2,048 parts would take 51 s. So the pause is for that part alone.

The replicas mend from each other with it. The leader then fetches back some parts that it is also getting from the seats. Sparing it that would have saved one packed state an epoch, at the price of a special case, so we did not.

## The close waits for the record

Epoch n + 1 closes only once epoch n is paid and then recorded. The bound on payouts falls from 38 blocks to 11, and replicas keep one recorded state instead of two.
A short epoch now closes a few blocks later than it did. The checker's model found one thing that the protocol had not said: a record counts from the end of its block, which matters for the places that are kept for withdrawals.

## Watchers

The plan was a call that gives the standing. But a provider's safety rests on its quote naming a block whose hash vouches for all that it executed, and no hash would have
vouched for that answer: a false state under a true block's hash would have sold it overdrafts. So **the standing is part of each block's outcome,** which costs 157 bytes, and there is no such call.
A watcher takes the newest block, downloads what that names, and follows on.

- It copies the table of balances after each block, sharing the tiles that have not changed. No answer waits for the guest, and the sum is at hand, so a guest that makes a cent is noticed in that block. Reading only the accounts that the messages name would have missed exactly such a bug.
- One that starts in mid-game cannot mirror it, so watchers read the list of claims instead. Until that arrives a provider assumes that a lie gains a tick in every block.
- **What was lost.** A watcher used to work out old verdicts again from the genesis. It now has only those of the epochs that it saw, and of the recorded state.
- One that starts while an epoch is being paid does not know which pages are left, and counts none of them as owed. The replicas' own alert covers that case.
