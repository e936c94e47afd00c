# Bug 38: on a slow link a replica never caught up

**How it showed.** A wiped replica copied one state after another for ever, though its link carried blocks many times as fast as they were made. At 1 Mbit/s, a gate that lacked 4 MB never opened.

**The causes** were two.

- The source went on compacting its log during a copy, so the entries that follow the state were gone when it arrived.
- A gate asked for 4 MiB at a time, and waited at most 26 s for all of it.

**The fix.**

- A replica that tells a peer to copy a state keeps its log until that peer has caught up, for at most an hour and 256 MiB.
- A gate's deadline moves while bytes arrive from its source. Each fetch that is given up halves the next.

The gate's goals and exits are as they were. Its model has no sizes or times, so it did not change.

**The tests.** `TestAWipedReplicaCatchesUpThoughAStateTakesLongerToCopyThanTheLogLasts` and `TestAGateFetchesOverASlowLink` are the reproductions. [slowcopy_test.go](../internal/replica/consensus/slowcopy_test.go) has one for each cause.

**What it cost.** A source's log can take 256 MiB of memory and of disk, where it took 64, and can hold blocks for an hour beyond the retention. A fetch is 8 bytes longer.

**Where it is weakest.** A copy during which the chain grows by more than 256 MiB, or which takes over an hour, still starts again. So may one during which the leader changes.
To close that, the newcomer would have to replay archived blocks in place of the log. That was not tried.

**What failed.** On a link of 2 Mbit/s and 250 ms, two copies once broke off with "client connection lost" before a third got through. We guessed that HTTP/2's frames were too long to count as signs of life,
but a test of that passed without any change. That case has no reproduction, and was not changed.

**The attack on the fix.** The outside check found [bug 98](bug-98-a-thin-link-was-full-before-the-gate-opened.md), in which other traffic fills the link. What is left of the bug is open, and `TestTheLogIsKeptHoweverLongACopyTakes` shows the hour's limit as an expected failure. No test shows the other two ways.
