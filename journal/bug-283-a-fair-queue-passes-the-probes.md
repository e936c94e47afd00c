# Bug 283: a fair queue passes the probes, and starves a seat

This bug is open. It is a gap in [the probes](bug-05-floods-that-no-counter-showed.md), and beacons do not close it.

**How it shows.** The leader's uplink gives each flow an equal share, and a flood of a neighbour has many flows. The probes fit in their shares, and the interface counts nothing.
The honest seat is left about as much as one flow of probes takes. On real processes, with a sound beacon and 320 lies, the best lie gained 3 ticks in each of two runs, and the leader saw no jam. With no flood it gained none.

    PRIVATE=1 FAIR=34 BEACON=1 GAPS=1 MBIT=20 RATE=30 SIZE=1400 MEMBERS=20 LIES=320 BITS=32 LIE_AT=spread FLOOD=150 tools/repro/flooded-link.sh upstream

Classes of equal weight stood in for a fair queue. The honest validator won both runs. The gain should grow with the bytes that it must send, and so with the lies, but a run with 1,600 lies starved our machine and showed nothing.

**The cause.** The probes show that a flow can have a megabit a second, and a round is made for a seat that has a hundred.

**What is left to try.** Nothing has been built yet. A train of probes that are sent back to back would come back spread out by the flow's share, and the clock could run in proportion.
But a short queue drops such a train on an idle link, and each beacon's path would have to be as wide as a validator's. To wait for a seat whose answers are still arriving would let any liar slow the clock.

Until then, an uplink that is shared with other hosts should queue in the order of arrival.

**The test.** `TestALinkThatLeavesEachFlowLittleMoreThanItsProbesSlowsTheClock`, which is marked as expected to fail.
