# One account for each host

*[Turns](../turns.md) have since replaced this.*

**The problem.** Eight limiters stood between a stranger and the pool, one for each attack that had been found: on
connections, on bytes in transit, on each host's rate, on streams of blocks, on unchecked envelopes, on turns at the
processor, on waiting calls by class of sender, and on the stream to the leader. Together they allowed over 4 GiB,
counted in encoded bytes, and a flood took a leader to 7.5 GB. The rate was for each host, so 64 hosts got 64 times as
much, and callers on the node's own machine got no limit at all.

Most of them existed because validators shared the port with strangers, and had to be told apart from them. Once seats
have a port of their own, the public port need tell nobody apart but by host.

**The choice.** The port has one amount of memory and one rate of processor time, and one account for each host.
Handlers have no limits of their own.

| option | why not, or why |
|---|---|
| a fixed rate for each host, as before | The total grows with the attacker's hosts. |
| a fixed total rate, first come first served | A host with 2,000 connections gets 2,000 turns. |
| fair queueing of each read and write by its finishing time | Not built. A call is about a dozen reads and writes, one after another, and each would wait for the scheduler's timer. That is under 200 calls a second for an honest host, against even one flooder. |
| **a balance for each host, topped up by 0.5 ms in turn** | One turn covers a call or two, so a caller waits for one round: 32 ms against 64 hosts. It needs a list and no heap. |
| refuse the newcomer when memory is short | Whoever came first keeps the port; see [what a stranger could do](outside.md). |
| **drop the oldest connection of the host that holds the most** | One rule for connections, calls, requests and answers. It bounds file descriptors too, since a connection counts as 256 KiB. |

**What is counted is checked against the heap.** A test holds real calls open, and compares the two:

| held open | heap and stacks | counted |
|---|---|---|
| 200 connections, with a call each | 10 MiB | 56 MiB |
| 2,000 calls | 34 MiB | 63 MiB |
| 2,000 calls with 190 headers each | 58 MiB | 113 MiB |
| 20 requests of 1 MiB | 35 MiB | 106 MiB |
| 20 unread answers of 1 MiB | 21 MiB | 61 MiB |

A connection is counted so high because HTTP/2 may buffer its whole window for calls that do not read.

**Four things that the simple version gets wrong.**

- *Dropping a connection frees nothing until its calls end.* Hosts that each ask for a 30 MB graph would push one
  another out, and all go on encoding. So memory stays counted until the call ends, and while half of the budget is in that
  state only small holders get more.
- *Among thousands of idle hosts, the one that makes a call holds the most.* So hosts are ranked in whole units of
  512 KiB, and among equals the oldest connection goes.
- *Wall time is the wrong measure of work.* A query that waits 100 ms for the ledger's lock would owe 200 turns, which is
  6 s against 64 hosts. `Work` reads the thread's own processor clock.
- *The old limits left out the kernel and HTTP/2.* Each of 4,096 connections could have 4 MiB of window, a buffer for a
  frame of 1 MiB, and socket buffers of several megabytes. They are now 128 KiB, 16 KiB and 384 KiB.

**The count was still wrong, and only a flood showed it.** Under `slow`, a replica with an empty ledger grew steadily to
1,633 MiB, while the port counted 512. ConnectRPC keeps its buffers in a pool. A request of 4 MiB leaves one of 8 there, the
next call is handed it, and a call that then dribbles nine bytes keeps all of it. The old limiters had the same hole. We
could have counted each buffer's capacity, but then an honest caller who happened to be handed a large one would hold the
most, and be dropped. Instead no handler waits for a stranger in the middle of a message: the port reads a request before
the handler starts, and copies what it writes. The same flood then peaked at 283 MiB (one run each, on loopback).

**The first prices were too low.** What `net/http` does cannot be timed, so it has fixed prices. Against 64 hosts on loopback
we compared the time that a replica handed out with the time that it used. For `garbage` it was 10 s and 12 s. For `handshakes`
it was 4 s and 7 s, and for `downloads` 6 s and 14 s: a stream of small blocks costs most in its flushes, which had no
price. A flush now costs 80 µs, and a connection 250 in place of 100.

Three more costs turned out to be uncounted at full size; see [the search for slack under floods](flood-slack.md).

**What it costs.** Those buffers hold one connection to about 3 MB a second over a round trip of 80 ms. Under a flood, a
caller who asks for an answer of many megabytes is likely to hold the most, and be dropped. Accepting is not paced, since
the kernel's queue is first come first served, so a flood of connections can take up to one more core.
