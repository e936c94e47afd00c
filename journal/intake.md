# A move's way from the caller to the block

## The problem

At 15,000 withdrawals a second, `1bacc1fe` spent 156 µs on each at the leader and 111 at a follower. A killed leader left a gap of 7 s. Each user kept one of a replica's
4,096 places until the next block, so a replica took 2,000 a second. And one host that sent 1,000 a second beside a flood saw a p99 of 69 s.

## Method

Five replicas with TLS on loopback, 3 million accounts, Zipf 1.1, 1% overdrafts, and 10,000 a second for 16 s in batches of 100, spread over the replicas. Every receipt was
checked against the blocks, and none was wrong in any run. The chain was continuous, so the costs include payouts, probes and idling.
**The machine was starved: the load average was 110 to 290 on 32 cores.** Processor times varied by half from run to run, and times by the clock are upper bounds.

| µs for each withdrawal | leader | follower |
|---|---|---|
| `1bacc1fe`, a call each (measured earlier) | 156 | 111 |
| `SubmitBatch` as a goroutine for each envelope | 86, 93 | 60, 68 |
| one goroutine, queues, and signatures together | 85, 57 | 59, 38 |
| with the day's other changes, in the two runs of three that kept up | 52, 52 | 33, 33 |

The last row leaves out the last block. The roofline is a fifth of a signature in a large batch (6.4 µs) and one execution (3.4), or two at the leader: 13 and 10 µs.
So the ratios are 0.25 and 0.30. The rest is the index, the pool, the links, and about 10 µs of probes and wake-ups that do not grow with the load.

`scenarios/gateways.toml` on 12 cores of its own, one run each, with idling included:

| a second | p99, ms | longest gap, ms | leader, µs | follower, µs |
|---|---|---|---|---|
| 10,000, with the profiler on | 2,236 | 2,002 | **75** | **51** |
| 20,000 | 2,666 | 2,001 | 58 | 34 |
| 24,000, which nearly fills the blocks | 2,681 | 2,001 | 48 | 28 |

**The first row misses the aim of 60 and 40.** About 17 µs of it are costs that do not grow with the load. The last row is at 0.27 and 0.35 of the roofline.

## What each change gained

**Signatures, 16 at a time.** In the leader's profile they fell from 59 to 43 µs each. A prototype had 32 against 63 for groups of 64. But one bad signature wastes its whole group. With 0.5% bad,
that is 27% of the groups of 64, and 8% of those of 16. And 16 fit one turn of the public port. A batch in which every group is spoilt costs 126 µs an envelope, against 68 alone, and less than the 145 of a
call of its own. A stranger's host is charged for that time. Both checks follow ZIP 215, and a test compares them on points of small and mixed order, and on encodings that are not canonical.

**One goroutine for a batch.** Scanning the waiting stacks was 2.8 µs, and `select` 3.2. Only envelopes that need the archive still get a goroutine each, so that they wait side by side.
Under starvation 28,000 such goroutines had kept the log from running for 96 s. Exempt callers now check signatures on half of the cores, and not at all once they have hung up.

**Answers leave at the commit.** They waited for the leader's execution and index, which were 12 µs a move, or 240 ms of a block of 20,000.

**The election.** A new leader waited half a block, though the block was late already. It now waits an eighth, which also bounds the backlog that it admits, and a second block follows half a block after
the election. I first put that one on the old leader's schedule. After a slow commit it then came 1.75 s later, with 40,000 moves. Besides, each attempt to reach the dead leader woke every waiting call twice,
50 times a second. A follower now offers a stream only once it is open. On 12 quiet cores one kill left a gap of 2.4 s, and the p99 of its worst second fell from 5.8 s to 2.8.
The worst case is a kill just before a commit: 2 s, the block's building, an election of 0.8 to 1.6 s, and 0.25 s. So a slow election can still pass 4 s.
One kill as a block fell due left 3.4 s, and the longest save took 3.6. On starved cores two kills left 3.8 and 4.4 s.

**Parking.** A caller that waits for a block leaves its place for one of 8,192 spaces, counted by the size of its request. If those are full it keeps its place, so filling them gains an attacker nothing.
A crowd is told to close its connections, since they are all answered at once and would fill the places. A stranger also waited for the ledger's lock inside its turn, so a large block stopped the whole port. It now waits aside.

**`shared`.** Users behind one balancer were one heavy host. This setting makes each connection from such an address a host, and keeps every other limit.

## The busy host

One host sent 1,000 a second for 15 s with the Go client, beside a flood of both ports. These are p99s.

| | 12 hosts flood | 1,000 hosts flood, with batches too |
|---|---|---|
| a call each | 74 s, and half unanswered | not run |
| four batches a second | 3.2 s | 49 s: not until the flood ended |
| the same, exempt | 2.9 s | 2.9 s |
| 50 other users a second, with a connection each | 2.5 s | 3.6 s |

I guessed that the port served the host last. That is only the trigger. Single calls need 2,000 connections, so theirs is the dearest host, and one of them is soon reset.
The client takes that for a failed replica, ends all its calls, and dials them all at the next. It did so 32 times, with up to 10,572 calls. On starved cores it collapsed even with no flood.
Batches need about ten connections. Against many cheap hosts no ranking by address can tell a gateway from the flood, so there the way is to be exempt.
The flood of `SubmitBatch` took no replica past 383 MiB. `TestABusyCallerIsServedInTimeBesideAFloodOfBothPorts` holds the exempt way to 3 s. It failed with 6.5 s while other programs kept the leader
from a core for 22 s of 50, and passed unchanged when it was given its cores.

## Tried, or left out

- **A quicker comparison in the pool's trees,** with its fields in one cache line. In `BenchmarkExodus` admission stayed at 0.92 of an execution, and building at 2.0. The time is cache misses in the ledger's tables. Reverted.
- **The leader's three checks remain.** Admission's (2.3 µs) keeps out bids that cannot pay, the draft's (3.3) makes the block valid, and the execution's (3.4) makes the leader's ledger the same as a follower's.
  To drop the last, the ledger would have to show a block that is not committed, or keep a second way to apply one. No answer waits for it now.
- **Admission during a commit** was not built. The pool would judge funds and free withdrawals by a stale block. And a p99 of 3 s leaves a second for building and commit, while admission takes half as long as building, and has the other second.
  The round already has a block of slack, so ticks slow only if a block takes over about 1.5 s.
- **`maxBids`** admits 65,536 for a block that holds 49,152, so it does not bind.
- **A connection of one's own** costs 0.6 to 0.8 ms of a turn, and about 1 ms in all, against 0.6 for a bare handshake, call and signature. Half of the turn is cryptography: X25519, ML-KEM, the certificate's signature and the user's. Dropping ML-KEM would save a seventh, and weaken TLS. It stays.
  I expected the two turns that 8 cores have by default to carry 2,000 a second. **They did not quite:** all 24,000 were saved, but after 22,466 further tries, with a p99 of 3.7 s.
  With `public_cores = 4` one replica saved 2,500 a second with a p99 of 2.1 s and 1,526 further tries, had 5,257 parked, and took 355 MiB. Both runs shared 8 cores with the load and the other replicas.

## Changed tests

`TestARefusalThatOutrunsItsBlockDoesNotHoldTheCall` calls `decide` with a list of one. It asserts what it did.
