# Only the window takes a seat's veto away

T is the window, 300 ticks of 2 s at the reference, and B the two budgets together, 210. [docs/votes.md](../docs/votes.md#whom-the-leader-waits-for) has the rule.

## The problem

Edition 5 gave each seat a bucket of waiting, and a seat with an empty one had no veto. A bucket runs dry for a seat that is still doing its job.
A model's tests showed four thefts on unchanged processes of `727021fe`, with three liars, the reference's constants in ticks, and blocks of 0.1 s. Each took half of the escrow.

| the honest side | by the bucket | when only the window decides | on edition 4 | with the rule |
|---|---|---|---|---|
| One seat, never away, 52 ticks behind (bug 5000) | **robbed** | the lie loses | the lie loses | the lie loses |
| A returns, 26 ticks behind. B dies. A is cut off for 21 ticks (bug 5001) | **robbed** | the lie loses | the lie loses | the lie loses |
| The same with a prompt A, which is cut off for 190 ticks | **robbed** | not run | not run | the lie loses |
| One seat returns, and for 250 ticks stays a little behind (bug 5002) | **robbed** | not run | not run | the lie loses |

Our wrong guess, in [the first design](votes.md), was that a slow seat must be passed over or it would delay everyone for ever, and that a stated limit of 80 s made that safe. The brief's first promise has no such limit.

## The options

| | the leader's policy | a new edition with no bucket | a longer grace | only "has a token, or has voted for the newest confirmed end" |
|---|---|---|---|---|
| protects a stored chain | once it is upgraded | after an amendment and its notice | after an amendment | once it is upgraded |
| who enforces it | the leader, who is trusted already | every replica | every replica | the leader |
| what is left | bugs 5004, 5007 and 5008 | nothing that is known | the same bug at a higher lag, with ticks taken from the budgets | a slow seat never gets back, since the others settle in every block |
| built | yes | no; it is for the next edition | no | no |

We took the policy, since stored chains gain from it at once, and the validator needs the same changes either way.

## What it costs

`go run ./proofs/graces` simulates a week. Each cell is p50 / p99 in seconds, after the first three hours.

| one seat among prompt ones | by the bucket | with the rule |
|---|---|---|
| prompt | 3 / 4 | 3 / 4 |
| dead, stuck or wrong | 3 / 4, after 600 s once | 3 / 4, after 602 s once |
| 20 s behind | 29 / 40 | 29 / 40 |
| 80 s behind | 109 / 140 | 109 / 140 |
| 90 s behind | 3 / 4, with no veto | **119 / 150** |
| 300 s behind | 3 / 4, with no veto | **329 / 360** |
| 598 s behind, as one hostile seat can be | 3 / 4, with no veto | **627 / 658** |
| 700 s behind | 3 / 4, with no veto | 3 / 4, with no veto |
| up 16 s in each minute | 19 / 48 | 19 / 48 |
| up 4 s in each 5 minutes | 3 / 16 | **149 / 298** |
| up 5 minutes in 20 | 3 / 268 | **7 / 596** |
| up 1 minute in each hour | 3 / 16 | **3 / 572** |
| loses 210 ticks in each 600 | 3 / 412 | 3 / 412 |
| one hostile, playing the bucket | 107 / 560 | 107 / 560 |
| three hostile | 355 / 576 | 355 / 576 |

So one slow or flapping validator among 200 sets everyone's wait. One hostile seat can keep a window's wait going, where that took three, and it need only sign the newest confirmed end.
No rule closes that while a slow seat keeps its veto, since the attacker could as well vote at tick 299. We accept it.

`broken-seats-small`, on the simulated clock, has a seat that is 10 s behind for good, and one that skips epochs until 60 s. Five of its limits assumed that both are passed over, and now follow the rule.
`dead-seats-small` is the same drill without those two seats, and has all the old limits.

| requests from | the old limit, s | `dead-seats-small` | the new limit | `broken-seats-small` |
|---|---|---|---|---|
| 3 s, all seats prompt | p99 1.2 | 0.53 | the same | 0.50 |
| 9 s | 40 | 36.4 | the same | 39.5 |
| 50 s | 8.7 | 0.54 | 40 | 31.7 |
| 61 s | 6.2 | 6.0 | 36 | 20.7 |
| 88 s | p99 1.2 | 0.54 | p99 14.7 | 14.0 |
| 114 s, the leader's death | 9.2 | 0.54 | 22.7 | 14.0 |
| 126 s | p99 1.2 | 0.53 | p99 14.7 | 13.9 |

## What a review found in the first version

| hole | what was done |
|---|---|
| A seat that stays too slow jumps to a record, votes, and is awaited again. | [Probation](#a-validator-that-cannot-keep-up), bug 5200. |
| An awaited seat whose bucket stays empty lapses. | It needs an edition (bug 5004). A rising absence pages its operator. |
| The vote that has just missed its game brings the seat back. At 305 or 325 ticks behind it cost nine windows in 3,000 blocks. | The rule goes by the close of the epoch that was voted on, and not the next. It now costs one. |
| One old replica that leads undoes the rule. | An alarm (bug 5201). Only an edition can refuse the block. |
| If nobody claims, one dead seat stops all payouts until it lapses. | [Left as it is](#when-nobody-claims). |
| A seat that only echoes the ledger holds each epoch for a window. | Accepted, and said in the docs. |
| A returning seat has its full budgets only up to 60 ticks behind, and not 90. | It needs an edition (bug 5007). |

## A validator that cannot keep up

One that executes 100 messages a second while 170 are sent, on real processes, with a record about every 120 blocks:

| | samples in which users had waited over 60 blocks, after it was first passed over |
|---|---|
| by the bucket | 0 of 90 |
| the first version | 46 of 61 |
| with the rule going by the epoch that was voted on | 53 of 77 |
| with probation too | 0 of 67 |

The review proposed a pause of some windows after each jump, doubled each time. We did not build that. By arithmetic such a validator jumps about every 600 blocks, so a pause of two windows would have been borderline, and four would leave an honest validator that was overloaded once with no veto for 40 minutes.
So the validator measures instead. It votes again as soon as it has caught up, or once it has lost no ground in a whole period. In a simulation of that alone, one at 50% or 95% of the chain's speed never passes, and one at 99% passes a few times, until the doubled period shows its loss.
A validator that has been cut off, or has only just started, is not put on probation, or bug 5001 would be back.

## When nobody claims

Only a game passes a seat over, and a game needs a claim. The review proposed to stop waiting once the oldest epoch has had no claim for a window, since liars could have won a game by then. proofs/votes searches two forms of that, as if honest votes always came within a window of the close.

| the leader then passes over | the search |
|---|---|
| every awaited seat | A seat votes truly and in time, but does not claim, as when it has resigned or its stake is short. A lie is settled over its vote. |
| only those with no vote | The same, if that seat had been passed over, and the awaited one is dead. |

So neither is taken. A third form, which goes on only if no seat at all has voted otherwise, was not searched. It would not pass over a mistaken seat, and needs a count of ticks that the ledger does not keep.
Waiting has a merit too: even with every honest validator away, a thief must post a claim, which anyone with a bond can contest for a window.

It changed two of our controls, whose liars only voted, and so could no longer steal. In `outvote-control` they now claim their lie, and in the outside check's `old_witnesses` one of them claims the truth while the honest seat is down.

## A wiped validator's return

A trial chain with a million accounts and blocks of 0.1 s had 309 epochs after its record, from 70 s of uniform transfers at 1,500 a second. Each validator started on an empty disk with two cores, by turns, on four cores that other runs were using too.

| seconds until it has caught up | `727021fe` | this release |
|---|---|---|
| its seat had been passed over | 0.75, 0.64, 0.69 | 0.74, 0.56, 0.76 |
| its seat was awaited | 0.74, 0.70, 0.75 | 0.63, 0.63, 0.69 |

The difference is within the noise. So short a replay hashes only one more end, and the second row none. A long one hashes ten in a window, which `kestrel params` would put at 0.04 s each for the largest state.
We first hashed in every recovery, and counted that in the budget, which was [bug 5202](bugs/bug-5202-more-hashing-broke-a-stored-budget.md).

## What is not shown

- A fresh start of the buckets, at an amendment, sets every voted to 0. A seat that then gives no vote at all is awaited by its tokens alone, which by reading last one tick less than a game. One that repeats its vote on the confirmed end, as a running validator does, has the whole window.
- The rule counts blocks, and not ticks, so blocks that are no ticks shorten the lag with which a seat can return.
- A first vote on a confirmed epoch travels in the third slot, which the guarantee of the seats' port does not cover.
- A real validator that miscomputes was not run, nor were 200 seats or blocks of 2 s.
