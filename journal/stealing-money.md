# Stealing from users and providers

> A move's id [no longer covers its tip](paid-once.md), which replaced the rules here for when a client may sign again.

Someone who had written none of the bids, the fast exits or the wallets tried to take money through them, with seats, a million
accounts, hostile watchers and providers, and the path to a public port without TLS. Nothing was minted, and the ledger paid nothing
twice. The clients and the pool did break.

## What worked against real processes

The tests are in `cmd/kestrel/forgery_test.go`. Each attack was first run on the code before its fix.

| attack | before | now |
|---|---|---|
| The recipient, on the path, delivers each copy of a move and answers `expired`. | One `kestrel pay 10` paid $210, and stopped only because the attacker did. | $10. |
| Someone on the path tells a provider that the rate is $10,000, and sells it withdrawals of 10 cents. | Five buys took $50.25 of its $100. | It tips 5 cents. |
| The first watcher named says that an accepted transfer was rejected, and that this is confirmed. | "No money moved", and an error, which invites a second transfer. | All are asked, and a disagreement is reported as one. |
| No attacker: `withdraw 100 --offer 50` is interrupted, and corrected to `--offer 0.50`. | The kept move was sent, with its offer of $50. | Nothing is sent while the old one could still be saved. |

**Signing again.** A client signs a move again once it is told that the last copy has expired, and the recipient's attack forged that answer. Four cures were weighed, and only the last was built.

- *Ask a second question,* as the TypeScript client did: does a block hold the move? Whoever forged one answer forges two.
- *Wait by the client's own clock* until the expiry must have passed. The height and the time of a block come by the same path.
- *Leave the tip out of a move's id,* so that a higher bid replaces a lower and the ledger applies one. This is the better design: a bid could be
  raised on any path, without waiting for an expiry. It changes the id, the pool, the checker and both clients, and signing again after an expiry would still need the rule that we built.
- *Sign again only on an answer that cannot be forged:* with TLS, from the same machine, or where the user vouches for the network. Elsewhere a move is
  signed once and lasts 500 blocks. The cost is that its bid is never raised, and a free withdrawal stops trying after that time.

The wallet's page is exempt when it was itself served without TLS, since the attacker could as well replace the page.

**The provider's tip.** Limiting a tip to what the buy earns does not work. The attacker makes a large offer, buys it first, and the provider pays for a
buy that wins nothing. So on a forgeable path the limit is its flat fee.

## What worked against the real pool and ledger, in one process

The tests are in `internal/replica/pool/attacks_test.go`. They were not repeated over sockets.

| attack | before | now |
|---|---|---|
| A seat sends one unstake, and then 65,536 stakes or unstakes that fail once it has left. | They evicted a real bid, and paid one tip. It takes that many moves for each block. | One such move of each sender may wait. |
| The largest call waits, and a tiny call outbids it in each block, so that it never fits. | All lower calls waited behind it until it expired, 101 blocks in the test, for 3 cents a block. | 29 blocks, once. Its steps are then kept for it, and others use the rest. |
| On a short trace, transfers with high tips that have no steps fill the queue. | They evicted payments and withdrawals, and paid nothing. | Transfers and deposits have a queue of their own. |
| Callers send 16 copies of each move, and hang up. | Every copy was kept: up to 5.5 million, by arithmetic. | 65,536 copies in all. |

## What did not work

- **Power cuts in the middle of buying.** A whole devnet with 200 ms blocks lost power twice, unsynced writes included, while eight commands sold
  withdrawals without a pause. There were 2,975 sales of $1.00, no withdrawal was sold twice, the recipient held their sum, and the provider got 2,975 payouts of $1.10.
- **A wrong guess:** that free overdrafts could use up the reference epoch's steps. A block of them takes 0.26 million, and a block releases 2.3 million.

These were ruled out by reading, and not run.

- A true replica never answers `expired` for a saved move: it reaches the leader's height, and looks in its archive first.
- A buyer who is also the recipient is debited and then credited. Prices are charged one by one, and a page closes its offers.
- A hostile quote costs at most `--max-offer`. A lie that ends in the true state pays the same pages.
- A waiting buy can only become cheaper, since it buys nothing that was saved after the block that it names.
- Payments that open accounts fail together only when the last accounts are taken, which happens once.
- Whoever heads the free queue is served, and so uses up its turn.
- The leader's lane shares only the accounts with the ledger, reads them under the lock, and writes no balance.

## What is still open

- A verdict has no proof. If every watcher that answers lies, the command believes them. The TypeScript client and the page take the first answer.
- Without TLS, "saved" and "bought" can be forged too, and a false rate costs a user `--max-tip`. A provider can be kept from seeing that a lie is ahead.
- A wiped provider forgets that a false claim was confirmed. That needs the honest validator to have failed first.
- On a short trace, in an epoch that runs past its time with no steps left, withdrawals with tips can still evict payments and buys.
- A command that was cut short turns the next equal command into a report, which says so and succeeds.

## Wrong edits

The [mutation tester](../docs/testing.md#mutation) left 97 of 500 edits to the pool unexplained, 80 of 1,130 to the ledger's code for users, and 50 of 415 to the
formats of moves. The worst had the pool answer a move that failed in its block as `ok`. `Quote` and `Room` had no test in the ledger at all, and `Owed` had no caller, so it is gone.

Those of the ledger and the formats are now caught or explained. The pool, with its new rules, had 656 edits: 597 were caught, 21 were explained, and 38 were neither.
[A later run](mutation.md#the-run-on-the-finished-code) caught or explained those too.
Most of them were in how calls pass each other, in the exact share of free withdrawals, in turns among equal bids, and in a queue of more than one page.

## The tests that bids had changed

- *The drill's bystander makes a real payment,* which is stricter than before. But any refusal ended its visit as if it had been served. Now only a saved payment does.
- *The flood's unpayable moves stop at a follower,* so `garbage` **no longer loads the leader** with them. The flood `stakes` does that now; see below.
- *The pool answers `expired` a block sooner.* That is right: the answer leaves only once the last block that could hold the move is committed.
- *The tests of reserved steps and `block_steps`* are as strict as before. Of the wrong edits to `Draft.fits`, the one that survives changes no result.

## A flood that reaches the leader again

Whatever passes a follower's checks could be saved, and so has to be in the record. Copies of one move stop at a follower once it is saved, and payments
would nearly all be saved. So the flood's hosts, which are not exempt, send stakes of one cent from the dishonest seats, each newly signed. The pool keeps one stake of
each sender and answers the others `busy`, and only those that may have been saved are recorded. Only the leader answers `ok` or `busy`, so the flood's count of those answers,
`relayed`, shows what reached it. With stakes that nobody could afford, that count was 0 of 139,705, and `TestAFloodOfStakesReachesTheLeaderAndBuysNothing` failed as it should.

Each of these was run once, on one machine of 8 cores, with the limits of the scenario that it came from. All passed, and no lie gained a tick.

| run | answered by the leader | longest gap between blocks | bystander's longest visit | largest replica |
|---|---|---|---|---|
| `stakes.toml`: 64 hosts, 500 lies, blocks of 2 s | 815,652 of 815,743, in about 90 s | 2.5 s (limit 6) | 2.5 s (limit 10) | 838 MiB (limit 3,072) |
| the same with `door.toml`'s six kinds beside it, from 75 hosts | 82,887 of 85,802 | 2.5 s | 2.5 s | 948 MiB |
| `ports.toml` with `stakes` and two hosts added to each flood; blocks of 250 ms, and the leader killed | 40,925 of 41,543 | 1.4 s | 1.4 s | 285 MiB (limit 1,536) |
| `starved.toml` with `stakes` alone, so the leader has a sixteenth of its processor time | 110,077 of 113,031 | 4.3 s | 16.8 s (it has no limit) | 494 MiB |

In the run of `stakes.toml` the leader used 177 s of processor time, and the followers 114 to 128 s. The flood had two cores and shared the machine with the replicas. Its 9,000 moves a
second are well below the 20,000 that each replica will relay for one core's worth of callers, so a flood from many machines has not been measured.
Nor has one at full size: `door.toml` and `ports.toml` are unchanged, and do not include `stakes`.
