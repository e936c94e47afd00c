# Links between replicas, and a validator that plays at each

**The problem.** For every replica to hear the seats, each needs the leader's heads and work lists, and the others' reports and moves. Raft's streams cannot carry them: they go one way, stop at a shut gate, and queue behind blocks.
[Bug 571](bugs/bug-571-a-leader-that-can-call-no-peer.md) also showed that a replica may be called and yet be unable to call.

## The links

They are one more protocol on the peers' port, so they have its knock, its TLS and its handling of replaced keys, and operators change no address.

| question | options | choice |
|---|---|---|
| What waits to be sent? | A queue for each peer, with a replay for new connections and a reset on overflow. Or shared state, and a cursor for each connection. | Cursors. There is one code path for flooding, replay and failover, nothing can overflow, and a slow peer skips statements that are out of date. |
| Which of a pair's two connections? | Both, which doubles the traffic that holds a link. The quicker, which flaps, since the idle one always looks better. | The same one until it has four more pulses unanswered than the other. In the simulation a held connection costs under 0.8 s, in either direction. |
| Which of a signer's statements is newest? | Term and height, which a report lacks after a restart. A random number for each boot, which cannot be ordered. A clock, which can go back. | A serial that starts from the clock. A signer that meets an old statement of its own signs again above it, as in OSPF. |
| How is a work list sent as a difference? | A format that knows the list's nodes. Or zstd, with the connection's last list as its dictionary. | zstd, so the links know nothing of the game. A list of 659 KB, with a twentieth of its nodes new and every pointer changed, takes 45 KB. |
| How is the rate limited? | A token bucket, which does not see what TCP sends again. Or the kernel's pacing. | The kernel's. |

Messages are cut into pieces of 16 KiB, and the kernel holds at most two unsent. So a report waits behind no more than that of any move or part.
A statement carries the time for which it has been held. Otherwise a dead leader's last report would seem new on each new connection.

## Signed heads

The leader signs what a head says of the ledger, and the hash of the seats' keys. The list itself is a statement of its own, so it is flooded only when it changes, and no validator is sent it.
Heads are flooded whether or not `hearing` is set, since [parts](parts-in-memory.md) and the admission of seats need them.

With `hearing`, a replica passes the statement on, and the validator takes the ledger's standing from that alone. A replica with an old roster may pass on a thief's, so:

- a head whose signer the validator's roster refuses counts as one that does not serve, and replacing a signer retracts its heads;
- a claim counts as named by the signer, and not by the replicas that passed it on. Otherwise three honest replicas could make a thief's epoch look like a majority's word, and the validator would forget its last true claim.

Replicas that disagree on `hearing` refuse each other's streams. A seat would dial no relay at the one kind, and need it at the other.

## The validator

It learns from the heads that the replicas hear it, so it needs no setting for that. It then dials no relay, and judges each connection as it did the leader's.

- **Pacing.** Each replica gets `link_mbit` divided by the number of replicas. The connection on which a turn last began has nearly all of that, and each other has a 128th.
  Equal parts would let an old connection that someone holds halve the new one's rate. Connections over loopback are not paced.
- **Shared answers.** Five replicas ask the same questions in different orders. The validator keeps its answers until the next block, up to 32 MiB, so it works each out once.

## On real TCP

[`tools/peerfaults/far-seat`](../tools/peerfaults/far-seat) puts five replicas and a validator in network namespaces, and passes every packet through a program that delays, drops and limits it.
Every round trip is 100 ms and loses 0.1% each way, and the validator has 100 Mbit/s. The constants are the reference's, with 3,184 lies. An observer replays the blocks, and counts the ticks of each of the true claim's 12,864 moves.
Each row is one run, with all the processes on four cores.

| fault | in by the first tick | by the second | later | blocks of the dispute | of which no tick |
|---|---|---|---|---|---|
| none | 6,258 | 6,606 | 0 | 30 | 4 |
| the leader and a follower are dead | 6,651 | 6,213 | 0 | 28 | 3 |
| four paths pass only small packets | 4,721 | 8,143 | 0 | 37 | 13 |
| the same, and liars send their copies to the fifth | 7,087 | 5,777 | 0 | 28 | 4 |
| four paths pass only small packets, **with relays** | 12,864 | 0 | 0 | 23 | 18 |

The relays do well against that last fault, since one of them is sound and is not held to a fifth of the link. The gain of hearing is in the faults that relays cannot meet, and not in speed.

**A full lane.** Liars cannot make a lane of the true moves fall due at once, so the rig pauses the validator until one has. That was 1,551 splits in 3.3 MB, and they were all in blocks 5.9 s after it went on.
The first block, after 2.2 s, was a full lane with 992 of them. The next came 3.3 s later, from which we guessed that a full block takes 3 s to commit over such links. The bound on the wait assumes 0.5 s.

The leader's own timings in a later run did not bear that out. That was one run, at the lowest priority on eight cores that four other drills were using. Every block kept its schedule, and no leader handed over.
The ten blocks of 3.6 to 4.5 MB took 0.59 to 1.17 s from the cut until they were applied, and the slowest of all took 1.35 s. A line through all fifty gives 0.13 s, and 0.19 s more for each MB.
A third run had four cores to itself, and its thirteen blocks of over 3 MB took 0.43 to 0.93 s.
So a large block does take more than the bound assumes, and an empty one much less. We gave such commits to the greedy liars of `hearing/greedy_test.go`, on a continuous chain, and added the 30 blocks until the close:

| a commit takes | plans tried | the longest wait, of 700 blocks |
|---|---|---|
| 500 ms | 3 | 683 |
| 160 ms, and 170 for each MB in the lane | 4 | 676 |
| 380 ms, which allows for a megabyte of users' moves in every block, and 190 for each MB | 4 | 696 |

The promise held in each, but the last leaves little room, and a better plan may exist.
These splits take 2 KB each. A lane of 8 MiB, which needs proofs of seals, was not timed.

**What failed.**

- The first run with dead replicas had no liars. The rig had given them only the living replicas' addresses, which they took for those of the first three places.
- With `hearing`, `smoke` failed once with `no_ticks`, while another cluster shared its four cores. Blocks 91 to 99, of 100 ms each, were no ticks. That was from just after the election that followed the leader's death until that replica was back.
  No money was lost, and the censor spent its whole budget. A second run, with the cores to itself, did not show it. **The cause is not known.**

The other scripts in `tools/peerfaults` and the outside themes have not been played with `hearing`.
