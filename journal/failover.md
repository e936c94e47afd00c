# Losing the leader

**The problem.** With blocks of 2 s, a move that is sent just after a block waits 2 s on a good day. If the leader dies just before the next, it also waits for the election timeout of 0.8 s or more, and for the new leader's first block.
If the leader's machine goes silent, its own callers get no reset either. On one machine with packets dropped for real, the Go client waited 5.5 s and the load's users 32 s. [Earlier runs](own-connections.md) had only killed the process.

The target is a p99 to be saved of 3 s for a killed leader and 4.5 s for a silent one, in the worst epoch, at 5,000 withdrawals a second with 200 seats.

## Dropping packets

A proxy that holds bytes back still completes handshakes and acknowledges data, and carries no UDP. So a drill now has the kernel drop packets, in a network namespace that it makes.
A namespace for each replica would have changed every address and certificate in the drill. Instead all stay on loopback. Each replica runs as a group of its own, and the firewall marks the connections that this group opens.
Packets are dropped on arrival, since a drop on the way out is reported to the sender. The public and seats' ports are not tracked, or thousands of connections a second would fill the table.

## The election

| option | verdict |
|---|---|
| A timeout of 400 ms | The gap fell to 2.56 s, but cuts of 0.5 s caused 14 elections in 82 s, and only 23 of 45 blocks were ticks. A silent leader cannot be told from a short cut. |
| Stand when any stream from the leader ends | The prototype: at 600 connections a second the longest gap fell from 3.03 s to 2.35. But each peer has two streams, and one may be redialled while the leader is well. |
| **Stand when its last stream ends** | Chosen. Raft lets anyone stand at any time, and the pre-vote protects a leader that a majority still hears. |

Followers needed no hedge. Only the leader can take a move, and they already send their waiting moves to each new one.

## The extra block

The old leader's callers must connect again, and wait a whole block more if they miss the first. A late first block used to count as half a block late, so that a second came 1 s after the election, which is past 3 s for the earliest callers.
The prototype kept that rule, and so never cut its extra block after a late first one. Now there is one rule: an extra block 0.6 s into the term, if moves wait. The prototype's 0.8 s leaves 0.2 s for the election and the commit together.
It is no tick, so games and buckets do not see it. Heights gain at most one block for each election, where they gained half of one.

## Hedging

| option | verdict |
|---|---|
| Send every move again after 2.3 s, and keep both calls | The first design. It doubles the moves and the open connections exactly when the cluster is slow, since every call is then late. |
| Wait less for a probe | A crowded port answers probes late, so all would leave it at once, for another that is as crowded. |
| **Leave when a probe has no answer for 0.5 s while the next replica answers one** | Chosen. A cluster that is evenly slow gives no such evidence. If each probe is slow with chance p, one shows it with chance p(1 - p), which is at most a quarter. |

The first call is ended, not raced. The pool keeps its copy, and the second call gets the same block's answer. So a caller holds one call at a time, no two answers need reconciling, and hedging is the old retry made sooner: an id is applied once, and only `expired` and `reference_taken` are final.
In the tests, a cluster that takes 12 s to save gets no move twice, whether probes take 0, 0.7 or 1.9 s. With probes of 0 to 1.5 s at random and saves of 4 s, 200 moves made 247 calls.

**A wrong guess.** The load's users at first hedged once, and otherwise waited their 30 s. On crowded cores the second probe was often late, and the p99 stayed at 33 s. They now also leave after a block time of silence, as the clients always did.

**What it does not cover.** A client with one call at a time, whose move is the first call after the silence began, and which has an open connection or is in TypeScript, hedges after 2.75 s. It may then wait a whole block, so up to 4.75 s and a commit.
To probe sooner would give a part of all lone callers a second connection on a good day. The commands ask a query first, which finds the silence in 1.2 s.

## Each change by itself

On the simulated cluster, with a busy client at each replica and the fault 1.95 s after a block, these are the longest waits. Each is one run, and the election's timeout is random.

| | stopped | silent | silent for 3 s |
|---|---|---|---|
| all three changes | 2.21 s | 2.69 s | 2.73 s |
| without the quick election | 2.73 s | 2.84 s | 2.73 s |
| without the extra block, and without the older rule | 2.21 s | 2.69 s | 4.24 s |
| without hedging | 2.21 s | 4.28 s | 4.60 s |

### On real processes

The scenarios `leader-killed` and `leader-silent` ran on eight virtual cores, which the five replicas, the validator, 199 stand-ins and the load all shared. Other work on the same host slowed some runs.
A figure is the worst epoch's p99 to be saved, in seconds, on edition 4. A star marks a run in which an epoch was over 3.5 s before the fault, or in which over a quarter of the requests left late, so it measures the machine.
The fault was first aimed 1.8 s after the drill saw a block. It then often came after the next block, which is the easy case, so the scenarios now aim at 1.6 s.

| build | killed, at 1.6 s | killed, at 1.8 s | silent, at 1.6 s | silent, at 1.8 s |
|---|---|---|---|---|
| before | 3.39, 3.20 | 3.32, 2.64, 8.22* | | 32.0 |
| with the quick election | 2.69 | 2.69, 6.99* | | |
| and the extra block | 2.57 | 2.90, 5.34* | 32.0 | |
| and hedging | 2.80, 2.59 | 2.55, 2.97, 2.80 | 3.56, **6.50** | 2.82, 2.84 |
| and the prompt `duplicate` | 2.69, 2.43, 2.74 | **3.41**, at 1.75 s | 3.60, 3.52, 3.25 | 3.21, at 1.75 s |
| the same, on edition 5 with epochs of one block | **3.10** | | 4.01 | |

So the election gains about 0.6 s for a killed leader, and hedging 28 s for a silent one. The extra block's gain is within these runs' noise, and shows only on the simulated cluster.

**The run of 6.5 s found a fourth cause.** The leader went silent after its followers had stored a block, and before it had committed that. The new leader committed it, so its own first block was due 2 s later.
The followers sent that block's moves again, and the answer `duplicate` waited for that first block like any other. But it names a committed block, and holds whoever leads. It now leaves at once. The simulated case took 4.08 s before, and is now within 2.4 s.

**The target of 3 s was missed in two of the last five runs with a killed leader.** Their records were not kept, so the cause is a guess: the earliest callers wait 2 s, the election, 0.25 s for moves to be sent again, and a commit of 14,000 moves on crowded cores. Those who miss that block wait 0.35 s more.
Two later runs on edition 5 logged each block. The election took 0.08 s, and a block of 13,000 to 17,000 moves took 0.86 to 1.41 s to build and commit, where the target leaves 0.67 s. That fits the guess.
But the host was overloaded, a third of the requests left late, and the p99 was 8.1 and 9.3 s, so they do not prove it.

**At 10,000 a second these cores cannot tell.** With a fiftieth of the users on connections of their own, a killed leader gave 3.78* and 28.4*, and a silent one 3.34 and 12.4*. It was not measured whether hedging deepens such an overload.
