# A seat's end of the door

**Problem.** Moves now go straight to the leader, which asks for them by name, and stops waiting for offers
half a block after it has sent the last block. So a seat must be connected to the right replica, and be heard
by it, within a second. The old client used one replica at a time, and moved on when that one had been silent
for 625 ms. The validator sat on top of it with flights of moves, and sent them again after a tick.

## Join every leader, and never hang up first

The plain way is to carry that over: one connection, dropped after a silence, and a hint that names the next
leader. We did not build it, because it breaks the door's rule. A leader that is starved of CPU is silent, and it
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

The validator is left with one call, `Owe`, which replaces the set of moves on offer. Its flights, their
recalls and its changes of replica are gone.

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

## 199 liars in one process

Each has its own key, so each needs its own connection. They ask for heights in place of blocks, and keep only the
leader's connection; the attacker follows the blocks once, on the public port. A bad body ends its connection's turn,
so illegal moves go on a second connection. Otherwise the tactic `illegal` would slow the lies that it accompanies.
