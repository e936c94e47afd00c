# What a withdrawal costs, idling included

**The problem.** A withdrawal through a gateway should cost the leader at most 60 µs, and a follower 40. At 10,000 a second `gateways.toml` gave 87 and 59, of which 25 were the quarter of a core that an idle replica took.
The [roofline](intake.md) is 13 and 10.

## The profile

We sampled the whole drill with `perf`, which also sees the kernel and the runtime's own threads.

| µs for each withdrawal | leader | follower |
|---|---|---|
| the pool's admission, and the draft | 15.9 | |
| signatures | 6.3 | 6.5 |
| execution | 4.9 | 5.2 |
| the collector, marking and sweeping | 4.3 | 2.0 |
| the scheduler and its monitor thread | 4.3 | 4.0 |
| probes | 2.7 | 2.9 |
| the index | 2.5 | 2.5 |
| the links | 1.1 | 1.0 |
| all, with HTTP, Raft's streams and the rest | 53.4 | 31.7 |

**Crowded cores flatter these figures.** At a load average of 150 the unchanged program gave 58 and 36, and at 200, when it fell far behind, 24 and 19. A thread that waits for a core finds several packets when it runs, and nobody has to wake an idle core. So we also counted an idle replica's switches of thread.

It made 6,600 a second, for about 1,500 packets and timers. Go's monitor thread sleeps while a process is idle, and any system call wakes it. It then naps in steps of 20 µs until it finds the process idle again.
A call on a socket that never blocks has no need of it, so package `nowait` makes those directly. Waiting and deadlines are still left to Go's poller. The same packets are sent at the same times.

## What each change gained

| an idle replica, two or three runs of 6 s each | switches a second | ms of a core in each second |
|---|---|---|
| before | 6,530 to 6,640 | 214 to 228 |
| probes by `nowait` | 4,920 to 5,100 | 173 to 176 |
| **and the peers' connections** | 2,770 to 3,340 | 120 to 131 |
| and all pulses on one beat (left out) | 2,940 to 3,100 | 104 to 126 |

In each row's first run the chain had not been founded, so it made no blocks.

**A block's memory is set aside at once,** and a move's effect no longer holds its whole entry. In the pool's `BenchmarkExodus` the bytes allocated for each withdrawal fell from 5,870 to 4,480, and then to 4,150.
The time on the leader's own thread did not change by more than the noise, so any gain is the collector's.

**A small heap may make 192 MiB of garbage between collections.** A replica with 150 MiB live collected 49 to 66 times in 32 s. This costs it about 120 MiB. A heap of over 384 MiB, as under a flood or with 3 million accounts, is paced as before, and gains nothing.
The validator already had this pacing, and both now use package `collector`. We did not time this change by itself.

## The result

`gateways.toml` by turns with the commit before these changes, on 12 cores of a machine that ran nothing else. The checker matched every answer.

| three runs each | leader, µs | follower, µs | replica, MiB |
|---|---|---|---|
| before | 90.7, 76.2, 71.2 | 59.4, 52.4, 50.0 | 464 to 484 |
| after | 62.1, 62.4, 64.5 | 39.6, 40.3, 42.1 | 583 to 593 |

**That still misses the aim,** by 2 to 5 µs at the leader and by up to 2 at a follower, so the scenario failed each time. The medians are at 0.21 and 0.25 of the roofline. The machine's host held up the first old run.
The next things to try are the pool's two trees (3.2 µs), the third check, and the echoes' wakings.

## Tried, or left out

- **[Pulses on one beat](pulses-on-one-beat.patch),** so that sixteen timers share two wakings. The gain was within the noise.
- **Fewer look-ups in the pool's maps,** by keeping each move's sender with it. Building took 7.2 to 7.4 µs against 6.7 to 7.6. Reverted.
- **A move's id without a buffer on the heap.** A `wire.Writer` appends through a pointer, so its bytes escape whatever its callers do. It would take a second encoder, for a tenth of the garbage.
- **Larger batches of signatures** share only the doublings, which by our count are a tenth of the work at 16. [Bad signatures](intake.md) would waste more than that.
- **The leader's third check** is 4 µs. It stays, for [the same reason](intake.md).
- **The sweep over the seats** was a wrong guess. It takes 0.4 µs, since one `poll` serves them all. Heads take less.
- **Reading echoes only when the next probe goes** would spare a fifth of the wakings. It needs a second socket for each peer, and a verdict would see echoes late. Not built.

## A second round, which did not close the gap

- **Probes sleep on a timer of the kernel's.** By our reading of the runtime, one of Go's wakes three threads of an idle process, and this wakes one. While every processor is busy a probe may leave 10 ms late.
- **The pool keeps a list for each expiry,** in place of its second tree, and takes a queue's first move out without comparing. The two trees were 2.7 µs.

| three runs each, by turns | leader, µs | follower, µs | a follower's whole run, s |
|---|---|---|---|
| before | 62.9, 53.3, 63.6 | 43.8, 36.1, 41.6 | 22.6, 20.3, 21.4 |
| after | 57.3, 54.3, **65.6** | 38.8, 37.0, **43.8** | 20.2, 20.2, 21.8 |

The scenario passed twice in three, and once before. **The medians lie within the old range, so no gain is shown,** and the changes were not timed apart. Another benchmark ran on other cores meanwhile.
The second row also had [a prefetch of senders](prefetched-senders.patch), which was then left out. Idling still takes about 11 µs. The largest other item is the signatures, and no quicker library was tried.
