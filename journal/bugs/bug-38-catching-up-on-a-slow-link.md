# Bug 38: on a slow link a replica never caught up

**How it showed.** A wiped replica copied one state after another for ever, though its link carried blocks many times as fast as they were made. At 1 Mbit/s, a gate that lacked 4 MB never opened.

**The causes** were two.

- The source went on compacting its log during a copy, so the entries that follow the state were gone when it arrived.
- A gate asked for 4 MiB at a time, and waited at most 26 s for all of it.

**The fix.**

- From the start of a copy until it has caught up, a replica keeps asking every peer to keep the entries that it lacks ([copying.go](../../internal/replica/consensus/copying.go)). So a new leader has them too.
  Each keeps 256 MiB, and as much more as has arrived of the state, which is enough on any link that is quicker than the chain grows. A request that is not repeated lapses after an hour.
- A gate's deadline moves while bytes arrive from its source. Each fetch that is given up halves the next.

The gate's goals and exits are as they were. Its model has no sizes or times, so it did not change.

**The tests.** `TestAWipedReplicaCatchesUpThoughAStateTakesLongerToCopyThanTheLogLasts` and `TestAGateFetchesOverASlowLink` are the reproductions. [slowcopy_test.go](../../internal/replica/consensus/slowcopy_test.go) has one for each cause.

**What it cost.** During a copy every peer's log can take 256 MiB and the size of the state beyond its usual 64, in memory and on disk, and can hold blocks beyond the retention. There is one more kind of message, and a fetch is 8 bytes longer.

**Where it is weakest.** A copy starts again if its source stops. It used to if its connection broke too, which is [bug 295](bug-295-a-copy-started-again.md). A peer that restarts forgets the request until it is repeated, within a second.

**What failed.** On a link of 2 Mbit/s and 250 ms, two copies once broke off with "client connection lost" before a third got through. We guessed that HTTP/2's frames were too long to count as signs of life,
but a test of that passed without any change. That case has no reproduction, and was not changed.

**The attack on the fix.** The outside check found [bug 98](bug-98-a-thin-link-was-full-before-the-gate-opened.md), in which other traffic fills the link.
The first fix also kept the log only at the source, and for at most an hour and 256 MiB. `TestTheLogIsKeptHoweverLongACopyTakes`, `TestEveryPeerKeepsTheLogForACopyUntilTheReplicaHasCaughtUp` and `TestTheLogIsKeptAsFarAsACopyOutrunsTheChain` hold what replaced that.
That was attacked in turn. A copy that had stalled at 100 MiB kept asking while a core took 4,000 MiB of entries, and its log never held more than 352 MiB. Requests with wild values lost no entry in 60 simulated storms,
since a request can only put off a compaction. The new cases were not played on real processes.
