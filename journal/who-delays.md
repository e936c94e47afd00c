# Showing which seat delays withdrawals

## The problem

With votes, one stuck seat holds up every withdrawal for a window. Its validator may be connected and say `ready`, or be dead and say nothing. `silent_ticks` went by connections, so the first raised no alert, and nobody could see whose seat it was.

## The decisions

**Page on the ticks for which a vote is owed, and not on lateness.** A seat is late only after its grace of 30 ticks, which is already a minute, and its bucket is untouched until then.
The ledger keeps the newest closed epoch for each of the last 30 ticks, so `owed_ticks` can be read off it with no new state. Blocks since the epoch's close would have been simpler, but that epoch is soon pruned.
The alert fires at 10 ticks and 10 s more.

**Both the replicas and the validator export it.** A seat's operator may run no replica, so heads tell each validator how its own seat stands, in 33 bytes that the leader does not sign. A signed list of all seats would have sent every seat 199 others' figures.
A dead validator exports nothing, so replicas have a series for each seat, by `owner`.

**The alerts learn which seats are yours from your validators' own metrics,** for a week after they last answered. A list in the rules would have needed editing, and without one every operator would be paged for 199 strangers.

**The record of votes is the newest epoch voted, and the bucket.** The ledger keeps no count of missed votes, and none was added, since no rule would read it. Prometheus keeps the history.

## What was measured

The runbook's procedures were followed once, in one run on real processes: five replicas, the reference constants, 100 withdrawals a second, and a real Prometheus with the shipped rules.

| step | result |
|---|---|
| Both twins are restarted in turn, each after `safe-to-stop`. The key is replaced. | Every epoch was paid 1 block after its close. |
| A second seat joins, and its owner names its key 12 s after the bond. | **One epoch waited 8 blocks.** The chain was younger than the grace, so the seat had missed no overdue vote, and was filled with no vote at all. A joining seat now needs a vote. |
| The first seat unbonds, and is stopped once `safe-to-stop --successor` agrees, 300 blocks later. | Every epoch was paid 1 block after its close: 329 of the run's 330. No alert about a seat stood afterwards. |
| Both validators of the remaining seat are frozen. | `SeatDelaysWithdrawals` and `SeatHasNoValidator` fired after 38 s, and `BucketBelowBudgets` after 88 s. |

Joins were then run again, and three of four still cost one to three blocks. The first guess was that the newcomers took the shared cores, and two joins on a core of their own cost nothing, which seemed to confirm it.
But two of four more joins each made three blocks with no tick, and a change of leader. A newcomer sends two votes in one call, and in that build the links flooded only one vote of a seat, so the leader lacked one that a majority had reported.
With that mended, four joins on the shared cores cost nothing: each of 31 epochs was paid 1 block after its close.
