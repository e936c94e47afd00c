# From the cut to the commit, and what a move costs

**The problem.** [On 206 machines](where-the-time-goes.md) at 10,000 moves a second, the leader took 200 ms to build a block and 290 more to commit and apply it. Only 100 of those were the round trip, and every payout waits for all of them.
A move was tried three times on the leader's one thread: at admission, in the draft, and again once committed. The aims were to shorten that, to hold 20,000 a second with a p99 to be saved of 3 s, and to halve the processor time for each move.

**The time from the cut was shortened. The processor time was not halved.**

## The method

Five replicas, a validator, a watcher and the load shared eight virtual cores of a Xeon at 2.8 GHz, with 3 million accounts, the built-in guest and [the mix](../docs/scenarios.md#the-mix). The disks were in memory, and there was no checker.
Other work overloaded the rest of the machine throughout, and slowed these cores by up to a third from one minute to the next. So only runs by turns can be compared. On this machine `fb3032d8` costs 1.6 times what it did on the one where 45 and 30 µs were measured.
A block's time is from its header's time until a replica streams it to a client. For a round trip, a proxy delayed the bytes between replicas by 50 ms each way, and limited no bandwidth.

## The results

Each run measured 16 s, after 6 s of load. These are on loopback, at 10,000 a second. The new program also has that day's smaller index and idle probes, and the rules of assets.

| | `fb3032d8`, four runs | now, three runs | without huge pages, one run |
|---|---|---|---|
| µs for each move at the leader | 71.5, 71.5, 70.1, 66.1 | 57.9, 53.7, 51.4 | 57.4 |
| at a follower | 45.1, 45.5, 44.5, 42.3 | 41.5, 38.9, 37.2 | 40.7 |
| ms to build | 222, 204, 218, 199 | 147, 130, 116 | 143 |
| ms to commit and apply, at the leader | 232, 219, 203, 189 | 63, 61, 59 | 60 |
| ms from the cut until the first replica streams it | 421, 389, 428, 386 | 246, 219, 219 | 245 |
| until the third does | 489, 449, 494, 418 | 421, 362, 360 | 408 |
| the leader's peak, MiB | 597, 598, 608, 617 | 631, 576, 623 | 583 |

So the leader's cost fell by about a quarter, and a follower's by an eighth. Before this work, the development version cost 73.6 and 45.6 µs in a run of 30 s. The run without huge pages lies within the others' range, so only the benchmark shows their gain.

These have a round trip of 100 ms between the replicas, and are one run each.

| offered a second | | ms to build | to commit and apply | until the first replica streams it, and the third | p99 to be saved, s |
|---|---|---|---|---|---|
| 10,000 | before this work | 221 | 305 | 560, 643 | 2.44 |
| | after | 133 | 156 | 331, 426 | 2.39 |
| 20,000 | before | 475 | 649 | 1,164, 1,302 | 5.91, and a tenth unanswered at the end |
| | after | 257 | 223 | 587, 1,013 | 2.88; 3.09 in the worst second |
| 24,000 | before | 599 | 601 | 1,321, 1,581 | 13.8, and a third unanswered at the end |
| | after | 529 | 260 | 873, 1,466 | 5.60 |

At 20,000 a second the p99 was within 3 s, narrowly, and for only 22 s. From there on the eight cores are the limit, since four followers execute at once beside the load. No leader handed over. The load used `SubmitBatch`.

## Each change by itself

`BenchmarkMix` in package `pool` times the leader's steps on one thread, with blocks of 20,000. These are three runs by turns.

| µs for each move | admit | build | execute | prepare, on other threads |
|---|---|---|---|---|
| before | 7.2, 5.7, 5.5 | 11.5, 9.7, 8.8 | 7.0, 6.2, 5.7 | |
| moves prepared once, the new pool, and fewer copies | 5.2, 4.7, 4.2 | 6.8, 6.3, 5.7 | 6.0, 5.4, 4.7 | 0.9, 0.8, 0.7 |
| and huge pages | 3.9, 3.9, 3.7 | 5.5, 5.4, 5.2 | 4.4, 4.6, 4.5 | 0.7, 0.8, 0.7 |

The later rows also carry the checks of assets and of the new guard, which came meanwhile.

**A move is prepared once.** Its id was hashed four times at the leader, and its accounts were sought in every check. A `Prepared` move keeps its id, and a guess at its accounts' numbers. Each use compares the key, so a wrong guess cannot change a result.
Moves are located 32 at a time, one step for all of them in each loop, so that their waits for memory overlap.

**The pool** keeps each move's rank in the tree, so a search follows no pointers. A block's progress in each queue is an array, where it was three maps. Bids with one name are a list, so a saved move takes one look-up and not four.
Its order and its answers are the same, and its tests of behaviour are unchanged.

**Fewer copies.** Each message's check copied the whole open epoch twice, and the one before it once. Giving it four fields took a tenth off every step: building fell from 6.6 and 6.6 µs to 5.9 and 5.7.

**Huge pages.** In this virtual machine a dependent read from a table of 400 MiB took 560 to 685 ns, and 271 to 305 with huge pages. Independent reads took 145 and 29 ns. Many systems give huge pages only to those who ask, so a replica with over 96 MiB live now asks, after each collection, for what its heap has grown by.
A first trial in the benchmark showed nothing, because the machine's noise was larger than the gain.

**A large block is executed while it commits.** This removes the leader's third try, and hides a follower's execution behind the round trip.

| option | verdict |
|---|---|
| A second ledger at the leader, which runs ahead | It would also let moves in during a commit. But each term would begin by copying the state, which is when time is shortest. |
| Replay the draft's effects without their checks | It saves about half of an execution, and is a second way to apply a block. |
| Make every undo reversible, and redo the draft at the commit | Thirty places would have to get that right, and each new rule too. |
| Draft moves as they arrive | The seats' lane and the bids decide the order, and neither is known before the cut. |
| **Keep the draft, and the ledger's lock, until the commit** | Chosen. Readers waited about as long for the execution before. |

If the commit takes over a quarter of a block time, or another block is committed, the draft is undone and the old path runs. So a slow commit costs the replica's readers up to 0.5 s more than it did.
Blocks of up to 8,192 messages are not held. They execute quickly, and the leader must undo one to [offer](the-offer.md) it. A held block is also encoded and packed during the wait.
The leader no longer checks a large draft by executing it again. If a refusal did leave a trace, the followers would still stop at that block, and the leader could commit nothing after it.

The ledger's lock had to be replaced. A goroutine that waits for a `sync.RWMutex` stops a simulated clock, so the commit for which its holder waits would never come.

**Smaller things, which were not timed alone.** A tally's signatures are checked in one batch, at 45 µs each against 107. A block's body is hashed in pieces. An idle stream between replicas carries a frame every 250 ms, and not every 80.
[Checking signatures in vector lanes](signatures-in-lanes.md) gained 5 µs at every replica, and was taken out again.

## Why the cost was not halved

This is a follower's profile before the work, in µs for each move at 10,000 a second.

| | |
|---|---|
| probes, pulses, and the scheduler's waking for them | about 18 |
| signatures | 10.2 |
| execution | 7.6 |
| the archive and its index | 6.9 |
| all, with HTTP, forwarding and the collector | 53.6 |

The first two rows alone are more than half. The first does not grow with the load, and is mostly the probes, whose pace the watch for floods relies on. We had guessed that execution was mostly waiting for memory. With that hidden it is still 4.5 µs, and no function takes a tenth of it.

## Not built

- **Admission during a commit.** What piles up in 300 ms at 24,000 a second is admitted in 30.
- **Clearing the pool's indexes after the proposal.** By the profile that is a sixth of a build, but the pool would hold dead entries between blocks.
- **Preparing a follower's moves on other cores.** It would take a third off an execution that is now mostly hidden.

## A batch's slowest move

When a block is full, the moves of busy senders go last, so almost every batch has one that waits. At 24,000 a second a gateway once heard of 336 moves in 4 s, while full blocks were saved.

| option | verdict |
|---|---|
| Answer early, and have the client send the rest again | Each copy is verified again, and takes one of the move's 16 tickets. In a long wait the client would be told `busy`. |
| **A stream of answers, `SubmitEach`** | Chosen. It waits 50 ms after a decision for the others of the same block. |

`SubmitBatch` is unchanged. The Go client has the stream, and the TypeScript client does not yet. The load's gateways use it [only for the mix](crashing-the-archive-and-the-overlap.md#the-changed-tests).

## Snapshots

Every replica found a snapshot worthwhile after the same block, since that depends only on the blocks. So all five encoded and wrote one at once. Each now waits for its own two blocks in ten, which adds up to nine blocks to a restart.
This follows from reading the code. No run was long enough to time it.

## A lost leader

Nothing was changed for this, since [the guess](failover.md#on-real-processes) was that the new leader's first block took too long. These are the worst epoch's p99 to be saved in `leader-killed`, on edition 5 with 200 seats, on the same eight cores.

| withdrawals a second | before | now |
|---|---|---|
| 5,000 | 3.10 s | 2.94, 2.47 and 2.52 s |
| 10,000, with a fiftieth of the users on connections of their own | 3.78 and 28.4 s, on edition 4 | 2.96 and **4.54** s |

The earlier figures are not from runs by turns. The run of 4.54 s had epochs of 3.17 and 3.05 s before the kill, so its cores were already short. Every move was saved in all five.
