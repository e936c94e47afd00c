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
