# Bug 38: on a slow link a replica never caught up

**How it showed.** A wiped replica copied one state after another for ever, though its link carried blocks many times as fast as they were made. At 1 Mbit/s, a gate that lacked 4 MB never opened.
At 2 Mbit/s, copies of the state broke off with "client connection lost".

**The causes** were three.

- The source went on compacting its log during a copy, so the entries that follow the state were gone when it arrived.
- A gate asked for 4 MiB at a time, and waited at most 26 s for all of it.
- HTTP/2 sent frames of 1 MiB, and only a whole frame counts as a sign of life. The ping that was to settle the doubt waited behind the same data.

**The fix.**

- A replica that tells a peer to copy a state keeps its log until that peer has caught up, for at most an hour and 256 MiB.
- A gate's deadline moves while bytes arrive from its source. Each fetch that is given up halves the next.
- Frames are of 16 KiB.

The gate's goals and exits are as they were. Its model has no sizes or times, so it did not change.

**The tests.** `TestAWipedReplicaCatchesUpThoughAStateTakesLongerToCopyThanTheLogLasts` and `TestAGateFetchesOverASlowLink` are the reproductions. [slowcopy_test.go](../internal/replica/consensus/slowcopy_test.go) has one for each cause.

**What it cost.** A source's log can take 256 MiB of memory and of disk, where it took 64, and can hold blocks for an hour beyond the retention. A fetch is 8 bytes longer.

**Where it is weakest.** A copy during which the chain grows by more than 256 MiB, or which takes over an hour, still starts again. So may one during which the leader changes.
To close that, the newcomer would have to replay archived blocks in place of the log. That was not tried.
