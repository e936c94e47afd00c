# Checking votes, and trying to steal with them

[Votes](votes.md) had no model in the checker, and only their author had attacked them. This entry has a second reading of them.

## The checker's model

It was written from [docs/votes.md](../docs/votes.md), before reading the ledger's code for votes. It is plainer than the ledger: it keeps each epoch's closing tick, where the ledger keeps a list of the last ticks,
and it works out every seat's reach afresh each time.

Both were offered the same random tallies, settlements, claims, rekeys, stakes, restores and amendments, and compared after each block: every answer, the outcome, and each seat's bucket, reach, silence and absence.
**They never disagreed,** in 48,000 blocks with 5,229 blocks that settled, 1,111 that a game confirmed, and 90 switches of votes on or off. So the page's rules are enough to build from.
It left out one thing, that an early page has no sender. The first generator proved no page of deposits, so most of its chains stalled after 32 epochs. Counting what the chains reached showed that.

Three older parts of the checker assumed agreements. The audit took a payout in the settling block for one that came too early. A confirmation had to have the true span. Every page needed a sender.

| new rule | what it reports |
|---|---|
| `wrong_tally`, `wrong_settlement` | an entry that breaks rules 4 to 14 |
| `false_claim` | now also a settled end that is not the true one |
| `outvoted` | an honest seat that lacks more than the cover, though the drill took at most its budgets from it. It needs a drill's notes. |
| `slow_settlement` | a tick that leaves out a settlement that is due |

The bound on the wait is held as before. Nothing checks that a broken seat costs only one window, beyond the buckets' own arithmetic.

## What broke

### Bug 3180: an end that was only heard of could settle its epoch

A validator with nothing pending votes on the newest confirmed epoch, so that an empty bucket can refill. After a start it has that end only from a head, and a head may be signed by a replica's replaced key.
The vote was the same statement as one on a pending epoch: this start and these inputs give this end. So the holder of an old key could say that a pending epoch was confirmed, with any end.
The validator signed that, and sent it to the first true replica that it reached, before it had taken in that replica's roster. With the other seats' votes, **the false end was settled in that block.**
The honest seat had a full bucket and had lost two ticks. It is a race, which the thief won in most runs of the test. Agreements have no such hole, since a validator endorses only what it has executed.

| option | verdict |
|---|---|
| Vote only on confirmed epochs that the validator has executed. | A wiped validator on an idle chain has executed none. Its empty bucket would stay empty until the next epoch, which the others could then settle alone. |
| Drop the vote when a key is found to be replaced. | That is done already, a moment too late. A signature that has left cannot be taken back. |
| **Give such a vote zero inputs, which the ledger takes only for a confirmed epoch.** | Chosen. The seat states what it knows, and the signature can settle nothing anywhere. |

### Bug 3181: the promise to a slow seat was false for a short grace

The page promised a veto up to G + floor(P x A / S) ticks behind. That assumes one close in each period. But a seat that is less than a period behind lets its epoch settle sooner, and the next then closes at once.
With a grace of 4 and a period of 10, a seat 6 ticks behind was outvoted, and a lie was settled. At the reference's other constants and a grace of 10, the formula gave 21 ticks, and the limit is 16.
The page now has both limits, and a test plays each, at small constants, at the limit and one tick past it. **At a grace of 30 the formula still gives 41 ticks.**

No rule changed. Spacing every close by a period would keep the first formula, but would make users wait 30 ticks for an epoch to close.
The 41 ticks run until the vote is in a block, and getting there may take 2 to 4 of them. So "80 s behind" has no room for a slow path.

## What held

A drill's liars and stand-ins now vote. These ran once each, and `votes-small` twice, on real processes, on two cores of a crowded machine, and the checker judged them.

| run | result |
|---|---|
| `kestrel devnet` with votes, and `kestrel load` | All 455 requests were settled, each a block after its close. |
| `votes-small`: an amendment turns votes on; five liars vote for a theft; a censor, a wipe, a seat that holds out, fast exits, and a killed leader | Every promise held. The hold-out cost a second window after the dispute, as the rules allow. |
| `agree-small` with votes | Every promise held. The dead seat cost 51 blocks once. |
| `ambush-small` with votes, and a window of 90 | The checker found nothing, against 105 false claims. **The drill failed,** since its load ended before the last attack had its epochs. Its closes were further apart than that scenario plans for. |
| a seat's rekey, a replica's rekey, a join and a leave, a new guest with a wipe, votes off and on again, three replicas killed at once, and a rolling restart | Every promise held. After the outage nothing was settled for a window. |
| a devnet whose five replicas all got old disks back, while the validator kept its newer one | The checker passed the restored chain. The first withdrawals waited a window. |
| `ambush-control` with votes and five liars | The theft was settled and paid, and the checker said so. |

With votes off, on editions 4 and 5, a tally or a settlement is refused in an envelope, at intake and as the leader's entry, and leaves the same block and snapshot. A replica pools no vote from a seat or a peer.

These were only read, and no flaw was found:

- **Hostile seats that take turns to rekey** block a settlement, since a rekey drops votes. Each is late in its turn, so it takes three, as the page says.
- **A lone lie while the honest seat catches up** needs a chain of lone claims before it. The honest seat's first missing claim is then the lie's rival.
- **A vote from a history that a restore undid** is still a true statement about its own inputs.
- **A later epoch's page that a block refuses** is queued again at the next call, and is no reason to withhold a tick.
- **Paying twice.** Early pages and the lane's share one set of marks.

**Not tried:** a restore by `recover`, or with `--restored`; the runbook's hand-over; feeds and receipts; a short escrow; liars who give each replica another vote; 200 seats; stamps that wrap.
