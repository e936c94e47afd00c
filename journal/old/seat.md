# A seat's end of the door

> **This port has been replaced.** The ledger now asks the seats [in rounds](../rounds.md), and no block waits for one.

**Problem.** With [the door](door.md), which is the seats' own port, moves go straight to the leader, which asks for them by name, and stops waiting for offers
less than half a block after it has sent the last block. So a seat must be connected to the right replica, and be heard
by it, within a second. The old client used one replica at a time, and moved on when that one had been silent
for 625 ms. The validator sent its moves through that client in batches, and sent a batch again if a tick passed without it.

## Join every leader, and never hang up first

The plain way is to carry that over: one connection, dropped after a silence, and a hint that names the next
leader. We did not build it, because it breaks the door's rule that overload must never make a tick. A leader that is starved of CPU is silent, and it
waits only for the seats that are connected. A seat that hangs up on it turns the leader's overload into a tick.
No timeout tells a slow leader from a dead one.

So the client does not try to tell.

- It keeps a connection to all five replicas, and joins any that says that it leads. A new leader needs no
  handshake, and a hung one is never waited for.
- Every joined connection offers every move, and a block counts from whichever brings it first. Being joined
  twice is therefore harmless, and there is no moment of switching at which a move could fall between two.
- If the leader's connection is silent for a quarter of a block, the client opens a second one through a
  follower. It does the same if it hears and is not heard: a block comes without receipts for its offers, or a
  join brings no block. A connection is dropped only once another has brought a block.
- After a direct connection has failed where a second one worked, the client stays on the second for the rest of
  the term. Otherwise someone on the path who lets handshakes through could take a tick again and again.

The validator is left with one call, `Owe`, which replaces the set of moves on offer. It no longer tracks what it has sent,
takes anything back, or changes replica.

**Measured,** with plain bisection, so that a move was due in every block: 2-second blocks, 32 lies over 2^16
steps, and a fault of 12 s on the leader in mid-dispute. One drill each, all seven at once on one 8-core machine:

| the leader is | left alone | killed | paused | mute | deaf | cut off | cut off from its peers |
|---|---|---|---|---|---|---|---|
| ticks that passed without a move on offer | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| longest gap between blocks, s | 2.0 | 3.0 | 3.2 | 3.2 | 4.6 | 2.9 | 3.4 |

No drill's fault cuts a validator from the leader alone, so the way through a follower is tested apart, on real
processes, in `scenarios/seat_test.go`. We have not timed it.

## A key without a seat

The replicas turn such a key away. It could follow the public port as a watcher until it has a seat, and be warm
when it gets one. But then it would hold states, alarms and histories that came from blocks that anyone on the path
could have made up, and carry them into its defence. So it waits, says why, and asks again every second. It
believes that it has no seat only when most replicas say so, since one may be behind.

The validator's own API had a hole of the same kind. Each stranger's question about a balance made it ask the
ledger, up to 64 at once, and those calls now count against its seat. It makes one at a time, and shares the answer.

## The drill's censor

The links are encrypted, and a censor that cut them would stop the blocks too, which is absence and not
censorship. The drill holds every key, so its tap ends the TLS on both sides, and holds back offers alone. The
leader asks only for what was offered, so no body follows. A censored validator sees that it is not heard and goes
through a follower, so the tap also opens the inner TLS of a connection that is passed on.

A move no longer waits in a pool: it is offered for one block, and again for the next. For `recovery_blocks` it counts
from its first offer only if every block in between was full.

To see that the censor and the liars had lost nothing, we ran the same drills on the commit before and after, with
plain bisection. Each pair is before, then after:

| | the best lie in each epoch | `recovery_blocks` | game moves |
|---|---|---|---|
| `smoke` | 21, 0; 22, 0 | 2; 3 | 795; 795 |
| `latecomers` | 90, 59; 90, 58 | 79; 79 | 467; 467 |
| `rotation` | 21, 1, 53, 21, 0, 36 in both | 28; 28 | 765; 765 |
| `relay` | 0 in all | 3; 3 | 2,759; 2,759 |

At full size, still with plain bisection, one run of `flood` through the door had a longest wait of 384 blocks, a best lie of
111 and a recovery of 11 blocks. The results published before the door were 386 and 108.

## 199 liars in one process

Each has its own key, so each needs its own connection. They ask for heights in place of blocks, and keep only the
leader's connection; the attacker follows the blocks once, on the public port. A bad body ends its connection's turn,
so illegal moves go on a second connection. Otherwise the tactic `illegal` would slow the lies that it accompanies.

At first they waited 1.2 s before they looked for another leader, so that a busy machine would not make them all dial at
once. That is longer than an election. In `chaos`, where the leader is paused at a close, they then lost the race that
`before_honest` should give them. They now wait 600 ms.

## A crowd on one machine

`crowd` starts 206 processes, and on 8 cores its first blocks starve them all. The leader now waits for a starved seat's
turn and for its own, so the longest gap between blocks was 6 to 9 s, where it had been 1.7. The best lie reached 1 to 3 ticks.

One run on a machine of 32 GiB was killed for want of memory, before the first close. The processes' peaks add up to
32 to 36 GiB, and a watcher's was about as large before the door. A history used to take all its buffers of effects in turn, so all of them
grew. It now makes a buffer only when none is free. That took the honest validator's peak in `demo` from 170 to 121 MiB. The next run of `crowd`
passed, but its watchers' peaks had not fallen, so we do not claim that this cured it. [scale](scale.md#a-crowd-on-one-machine) found the cause.
