# What a stranger could do to a node

> **These limiters have been replaced.** Validators now use [a port of their own](door.md), the public port keeps [one account for each host](public-port.md),
> and a wiped validator [gets its state from the replicas](../states.md), and not from a peer.

**The problem.** Every queue had a bound, and the tests of each bound passed. Nobody had attacked a
whole node from another machine. [`tools/flood`](../../tools/flood/main.go) does, with no key and no
certificate. The figures are from one run each, on 2-core virtual machines with 8 GiB unless they say
loopback. The tool's opening comment says how to run it.

**Whoever came first could keep it all.** Three connections held all 16,384 streams of blocks, by
asking for a block that would never come. The next caller was told `too many followers`. A validator
learns of lies only from such a stream, so this could have let one win. Two unread snapshots would
likewise have kept a wiped validator from its peer, which it asked only once. We could have evicted the
oldest stream, but then a stranger can break the honest one at will. Instead a quota keeps a small
reserve for each connection or host, and a validator goes on asking its peers while it replays.

**Small answers were not counted.** An HTTP/2 client that grants no window leaves each answer waiting
inside the server, after the handler has returned. On loopback 30 connections had 111,000 goroutines
waiting within seconds. The port now flushes the answer itself, counts it, and hangs up on the oldest.

**The first fix was not enough.** With those bounds, 1,000 connections sending the largest envelopes still took a
replica to 6 GB on loopback. On separate machines the floods deposed the leader, stopped the blocks for over two
minutes, and had two replicas killed for want of memory. A refusal comes only after the call has its goroutine
and its buffers, and Go gives Raft's heartbeats no priority over those.

| option | why not, or why |
|---|---|
| slow the busiest host when the scheduler lags | Not built. It would also slow an honest validator on a starved machine, and is hard to reason about. |
| fewer connections or calls for each host | Not built. 40,000 users behind one host rightly have a call each. |
| **read from each host at a fixed rate** | 32 MiB a second, a call counting as 8 KiB. Six of the tool's seven floods then cost no leader. |

The seventh asked for the whole chain on 2,000 streams. It sends almost nothing, and still stalled the
ledger for 15 s. With writes paced too, and followers that are far behind taking turns, it cost no block.
Of two later runs of all seven, one had a single change of leader, under the flood of streams.

**What is left.** Callers on the node's own machine are not paced, so a proxy there must limit its clients
itself. Many hosts together, or enough bytes to fill the link, can still stall the ledger. That stops every
clock, and so endangers nothing; a flood that only slows it counts against the censorship budget.
