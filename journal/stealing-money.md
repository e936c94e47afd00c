# Stealing from users and providers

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

The [mutation tester](../docs/mutation.md) left 97 of 500 edits to the pool unexplained, 80 of 1,130 to the ledger's code for users, and 50 of 415 to the
formats of moves. The worst had the pool answer a move that failed in its block as `ok`. `Quote` and `Room` had no test in the ledger at all, and `Owed` had no caller, so it is gone.

Those of the ledger and the formats are now caught or explained. The pool, with its new rules, has 656 edits: 597 are caught, 21 are explained, and **38 are neither.**
Most of those are in how calls pass each other, in the exact share of free withdrawals, in turns among equal bids, and in a queue of more than one page.

## The tests that bids had changed

- *The drill's bystander makes a real payment,* which is stricter than before. But any refusal ended its visit as if it had been served. Now only a saved payment does.
- *The flood's unpayable moves stop at a follower,* so that flood **no longer loads the leader.** Whatever passes a follower's checks could be saved, so the cure is a
  flood of real, recorded moves from hosts that are not exempt. That has not been built. `sybils.toml` does fill the leader's pool.
- *The pool answers `expired` a block sooner.* That is right: the answer leaves only once the last block that could hold the move is committed.
- *The tests of reserved steps and `block_steps`* are as strict as before. Of the wrong edits to `Draft.fits`, the one that survives changes no result.
