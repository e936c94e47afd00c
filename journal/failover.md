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

