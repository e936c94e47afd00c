# Settling by votes, with a bucket of waiting

[A second reading](attacking-votes.md) has since added the checker's model and drills, and mended two faults. [A later entry](absentees-and-newcomers.md) changes the rules for disputes and new seats.

**State:** every continuous chain of edition 5 votes. An hourly one never does: it has no agreements to replace, and its users chose a window's wait. [docs/votes.md](../docs/votes.md) has the rules. The last section here says what is missing.

## The problem

An agreement waits for every seat that has an open connection. So one seat that stays connected and signs nothing makes every withdrawal take 663 s, for ever and for free. A hung validator that is restarted does the same.
A drill with five ordinarily broken seats confirmed no epoch early. Even with all seats healthy a withdrawal takes three blocks after its save: the close, the agreement, and the pages.
We judged a seat by its connection. It should be judged by its work, and the rules should see that work for themselves.

## Options

A design and two independent reviews came first. These figures are theirs, from prototypes and simulations.

| option | result | verdict |
|---|---|---|
| `close_blocks` 1, and nothing else | p50 5.05 s and p99 5.99 s, from 6.12 and 7.95 | It does nothing about a stuck seat. |
| Votes in the ledger, with strikes and fines for lateness | A stuck seat costs 606 s once. But an honest seat 45 s behind is outvoted after 79 minutes, and loses $12,700. An attacker who resigns and stakes again pays nothing. | No. |
| Votes, and a bucket that looks only at a seat's newest vote | A seat that skips one epoch in three keeps the median at 572 s, and is never late. | No. |
| **Votes, and a bucket that looks at every pending epoch** | A broken seat costs one window. A cartel's free delay is about 80 s longer than with fines. | Built. |
| Offering each block to the seats before it commits | p50 1.17 s, p99 2.17 s | Later. It is speed work on top of this. |

## Where this departs from the design

**One signature covers a run of epochs,** from a confirmed state on. The design signed each epoch alone. Then 199 liars could rekey for a cent each, and cost each replica 3,800 checks in every call.
A run costs one check for each seat and call. It also makes skipping an epoch impossible, so the reviews' two tests of lateness became one comparison: the seat's reach against the newest overdue epoch.
A block takes one vote from each seat, which bounds its tallies at under 1 MiB for 400 seats. So no cap can leave out a reported vote, and the reviews' rule for that case is not needed.
A vote names its inputs, since a validator's newest vote may pass the replica's call, and a signature cannot be cut short.

**A settlement is an entry of its own,** and not a flag on a tally. The last vote and the settlement need not share a block: a bucket may run dry, or a wait may end.

**The short grace is 4, and not 2 or 3.** See below.

**A claim tells against a vote only after the short grace.** See below.

**Validators still claim every epoch,** and still rehearse it. The claim and the vote come in one block, and the settlement frees the bond. That saves no CPU, but the path that defends is then the path that always runs.

**Only closed epochs are settled.** So two of the reviews' findings cannot arise yet: a payout in the feed before its own withdrawal, and a watcher that meets an epoch closed and confirmed in one block. Both come back with the offer, as do the leader's panic and false offers.

## The margin, derived again

The design allowed 222 late ticks in 600: the budgets' 210, and 12 for moves. That was the game's figure, and nothing showed it to be the bucket's.

A seat can be late in a tick that it has not lost. While it is away, epochs go on closing, one in each period of 30 ticks. An adversary who lets through just two ticks in each period keeps it one vote behind.
So 210 lost ticks stretch to 210 + 2 x ceil(210 / 28) = **226**. The refill is therefore 226/374, and not 222/378. Lateness can straddle a span's edge by 4 more ticks, so a seat may lack 230 tokens.
It must also stay above the 30 at which its grace shrinks, since the short grace costs more for each lost tick. That is 260 of the 270 tokens, and `Validate` demands it.
The formula ignores that the first ticks of an outage are free, so it is cautious for a long grace.

## What the model found

`proofs/votes` has the bucket, claims, disputes, stolen keys, rekeys, restores and hand-overs in one search. It calls package chain's own arithmetic, with the smallest bucket that `Validate` allows.
It keeps only the worst level for each state, and lets the adversary decide when the truth wins a game. With the timers of `proofs/settle` too it would have had billions of states, by estimate.

It failed four times before it held.

1. **A grace of 3 allows a theft.** I first took the least grace to be 2m - 1. But a call has one slot for each seat, and a stale vote may have taken it, so a vote can need 2m ticks.
   A seat that loses nothing is then late once in each epoch. The least grace is 4. The second review's 3 held in its model because votes there never queue.
2. **A rekey just before a game is won** cost two late ticks for one that was charged. That was the model's accounting: it stopped charging at the new key's first vote, even a stale one. I changed the assumption, and no rule.
   The docs now say that a new key loses every tick until it has voted on all closed epochs.
3. **Lone lies drained an honest seat that lost no tick,** but only with three epochs pending. Its claims go one at a time, so a liar can get in first on a later epoch. Its true vote then stopped counting at once.
   So a claim must now stand for the short grace first, and a seat that loses no tick is never late.
4. **With four epochs pending, lone lies still drained it,** at one set of constants. A lie that has stood during an outage costs a tick more than the outage did, while the true claim catches up. The model let each such dispute end at once, and so repeat.
   A real one cannot end until a window after the lie, and refills the bucket meanwhile. So here I changed the model, and no rule: `-open-entry` holds such a game open for one grace, where `Validate` gives it two. That search then holds.
   So the margin does rest on disputes being long.

Each of the last two was invisible with one epoch fewer. Real chains can have 19 pending, so the model is evidence for the formula, and no proof of it.

| search | sets of constants | largest | result |
|---|---|---|---|
| the usual, with an honest, a hostile, a dead and a mistaken seat | 6 | 1.2 million states | All hold. |
| `-sweep 2`: budgets of 1 and 2, moves of 1 to 3 ticks, two spacings, two graces | 24 | 6.5 million | All hold. |
| the same with `-pending 3` | 24 | 27.1 million | All hold. |
| some of those with `-pending 4` | 6 | 18.5 million | Five hold. The sixth is fault 4, and holds with `-open-entry` in 22.5 million states. |
| some of `-sweep 4`, with budgets of 3 and 4 | 10 | 21.3 million | All hold. |

In none that holds does the seat lack more than 72% of its cover. Four searches of `-pending 4` with a game open for two graces, and one with a budget of 3, were given up after 200 s.

The usual run plants 19 errors, and catches each. One shows that the margin is needed: an allowance of just the budget, with nothing for the closes, allows a theft.
Another is for the plan to end the wait after a power cut early. **Buckets may be filled only if that wait is served.** Otherwise a dead seat costs another window after each cut. Today every wait is served, so the roll fills them.

**Reading the leader found one more fault,** which no model here covers. Agreements wait until a majority has reported in the leader's term, since one of them may know of a restore. My first settlements did not.

## A grace of 30, or of 3

`go run ./proofs/graces` simulates a week at the reference constants. Each cell is p50 / p99 in seconds after the first three hours, and when the seat first lost its veto. A grace of 3 is there for comparison, though `Validate` refuses it.

| one seat among prompt ones | grace 3 | grace 4 | grace 10 | **grace 30** |
|---|---|---|---|---|
| prompt | 3 / 4 | 3 / 4 | 3 / 4 | 3 / 4 |
| dead, stuck or wrong | 3 / 4 (9 min) | 3 / 4 (9 min) | 3 / 4 (9 min) | 3 / 4 (9 min) |
| 8 s behind | 11 / 16 | 11 / 16 | 11 / 16 | 11 / 16 |
| 12 s behind | 3 / 4 (49 min) | 17 / 24 | 17 / 24 | 17 / 24 |
| 20 s behind | 3 / 4 (18 min) | 3 / 4 (27 min) | 29 / 40 | 29 / 40 |
| 44 s behind | 3 / 4 (12 min) | 3 / 4 (13 min) | 3 / 4 (34 min) | 65 / 88 |
| 80 s behind | 3 / 4 (9 min) | 3 / 4 (9 min) | 3 / 4 (9 min) | 109 / 140 |
| 90 s behind | 3 / 4 (9 min) | 3 / 4 (9 min) | 3 / 4 (9 min) | 3 / 4 (40 min) |
| up 16 s in each minute | 3 / 20 (20 min) | 3 / 22 (23 min) | 3 / 22 (102 min) | 19 / 48 |
| up 5 minutes in 20 | 3 / 180 (14 min) | 3 / 184 (14 min) | 3 / 204 (14 min) | 3 / 268 (14 min) |
| loses 210 ticks in each 600 | 3 / 412 | 3 / 412 | 3 / 412 | 3 / 412 |
| one hostile | 11 / 582 | 15 / 578 | 35 / 568 | 107 / 560 |
| three hostile | 361 / 628 | 363 / 626 | 359 / 614 | 355 / 576 |
| twenty hostile | 583 / 642 | 581 / 640 | 569 / 628 | 535 / 590 |

The hostile rows are one strategy, and no proof of the worst. The graces differ only for a slow seat, and for one that pretends to be slow. Wherever a short grace has the short wait, the seat has lost its veto. Safety comes first, so 30.

Two drills on real processes agree with that. Each had the reference's window and budgets, blocks of 0.2 s, five withdrawals a second for 1,200 blocks, and one seat that voted 10 blocks late. They ran once, side by side.

| grace | blocks from a close to its payout | the slow seat |
|---|---|---|
| 30 | 11 in the median epoch, and 12 at most | It was waited for in every epoch. |
| 4 | the same until block 930, and then 1 to 3 | It lost its veto then, after what would be 31 minutes. The simulation says 27. |

**No rule gives the short grace's waits with the long one's safety.** Take a seat that has said nothing 10 s after a close, while all others have signed. If it is honest and slow, they may all be lying, and paying is a theft.
If it is hostile or broken, paying is right. The ledger sees the same in both cases. I tried these ways around that:

| idea | why not |
|---|---|
| Learn each seat's usual lag, and give it only that. | An honest seat's bad day is when liars strike, and they can cause one with a costly epoch. |
| Let a seat buy a long grace with a larger bond. | It prices the delay, and removes none. It makes the slow honest seat pay. |
| Let a late seat send a cheap "wait for me". | A hostile seat sends it too. It helps only against dead seats, which drain anyway. |
| Pay at once up to the voters' bonds, and burn those if the late seat objects. | It is insurance, and no longer "no theft". Providers already sell just that, with their own money, in one block. |

So users who cannot wait for a slow seat should take a fast exit.

## Measured

These ran on real processes: `kestrel devnet` with blocks of 2 s, the reference's window and budgets, and `kestrel load`. All shared two cores of a busy machine, on loopback, with about 1,300 accounts.
A wait is from the request until the load saw the block that paid it. The checker knows no votes, so only the watcher's replay checked the payouts.

| 8 validators, 50 withdrawals a second for 30 s, three runs in turn | p50, s | p99, s | blocks from the save to the payout |
|---|---|---|---|
| fb3032d8 | 6.13, 6.14, 6.15 | 7.98, 8.00, 8.00 | 2 or 3 |
| this release with `close_blocks` 1, and no votes | 5.12, 5.05, 5.10 | 6.37, 6.03, 6.72 | 2 |
| **with votes too** | **3.05, 3.07, 3.03** | **4.02, 4.07, 4.02** | **1,** for all 4,500 |

So the shorter epoch gains 1 s at the median, and votes with their early pages gain 2 s. Without the early pages a simulated cluster takes two blocks, so that gain is all theirs. The floor for paying in the next block is 3 s and 4 s.
The target of 1.4 s and 2.5 s needs the offer. At 1,000 a second the load fell behind and gave up, on both releases. Until then the waits were 3.3 s and 4.6 s, against 6.2 s and 8.3 s.

| run | result |
|---|---|
| One of three validators is frozen for 12 minutes, at 4 withdrawals a second. | The longest wait was 602 s. With it still frozen, p50 was 3.0 s and p99 3.8 s. When it woke, the longest was 6.7 s. |
| A seat stays connected and never votes, in a simulated cluster with a window of 30. | 30 blocks once, and then 1. On real processes only the frozen one was run, and its connections are reset. |
| 200 seats in a simulated cluster, the honest one with a path only to a follower. | Every block was a tick, and every wait one block. |
| A chain of fb3032d8 has each daemon upgraded under load, and is then amended to votes. Blocks take 0.5 s. | p50 went from 1.59 s to 0.80 s. The longest wait at the switch was 3.0 s. |
| Each replica is killed in turn, and then a validator and the watcher are wiped. Blocks take 0.5 s. | The longest wait was 17 s, of which the validator was away for 15. All 1,400 were paid, with no alarm. |
| `kestrel attack` makes four false claims, from four seats that never vote. | No lie won. The dispute refilled their buckets, so users waited for about **two** windows, and then one block. |

That last row is a price of sparing disputes: a bond buys its dispute, and one more window from any seat that is silent but not yet empty.

The watcher raised "a false history has won" at the first settled epoch, as both reviews had foretold. The API now gives such an epoch no span, and the watcher checks only its end.

A vote makes the longest backing 2.2 KB longer. So a connection that does not have the turn now gets a 96th of its replica's share, and not a 128th. That is the only change in how a chain without votes runs.

## What is not built, and where to go on

1. **A seat that comes back with an empty bucket** is promised nothing until that is full. Under its full budgets it may never get there.
2. **The brake is short:** about 70 s, where withholding an endorsement gave a window. [Four ways to lengthen it](absentees-and-newcomers.md#the-brake-stays-short) were weighed.
3. **A dormant seat costs one more window** when its chain is amended to votes, since every bucket starts full. Starting it empty could outvote an honest seat that is about to come back.
4. **The offer** has [since been built](the-offer.md).
