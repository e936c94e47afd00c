# Bug 283: a fair queue passes the probes, and starves a seat

Since [every replica hears the seats](deleting-the-relays.md#the-bugs), this needs a fair queue before three replicas at once. The rest tells how it stood before.

This bug is open. It is a gap in [the probes](bug-05-floods-that-no-counter-showed.md), and beacons do not close it.

**How it shows.** The leader's uplink gives each flow an equal share, and a flood of a neighbour has many flows. The probes fit in their shares, and the interface counts nothing.
The honest seat is left about as much as one flow of probes takes. On real processes, with a sound beacon and 320 lies, the best lie gained 3 ticks in each of two runs, and the leader saw no jam. With no flood it gained none.

    PRIVATE=1 FAIR=34 BEACON=1 GAPS=1 MBIT=20 RATE=30 SIZE=1400 MEMBERS=20 LIES=320 BITS=32 LIE_AT=spread FLOOD=150 tools/repro/flooded-link.sh upstream

Classes of equal weight stood in for a fair queue. The honest validator won both runs. The gain should grow with the bytes that it must send, and so with the lies, but a run with 1,600 lies starved our machine and showed nothing.

**The cause.** The probes show that a flow can have a megabit a second, and a round is made for a seat that has a hundred.

**What we built, and why it failed.** Four of every sixteen probes went back to back, at the same average rate. Such a train comes back spread out by a flow's share. The clock slowed in proportion
to the median spread on the widest sound way, once that passed a limit. The marked test passed, and on real processes the trains measured the share well: 13 ms for each probe, which is 0.8 Mbit/s. But the command above, run once with each, gave this:

| the clock slows below | pace in the flood | the best lie gained |
|---|---|---|
| never, as now | 1 | 3 ticks |
| 10 Mbit/s | 0.08 | 1 |
| 5 Mbit/s | 0.165 | 5 |

The machine was crowded, so these are rough. A slower clock also gives the liars more time in each round to make their moves, which may be why the gain grew. Whatever the limit, a seat is given only that rate, and the attacker can leave it just so much.
So the limit must be the 100 Mbit/s for which a round is made. That means timing gaps of 0.1 ms through a beacon's process, and a sound ledger whose beacons or followers have narrower paths would be slowed for good.
Followers sent no trains and so seemed prompt, and the lead changed ten times in each run. We did not keep a change that could delay sound ledgers and had not been shown to help.

**What is left to try.** Have the beacon stamp each probe with its kernel's time of arrival, and have the operator state each beacon's rate. Or wait for a seat whose answers are still arriving, but only while the trains are spread, so that no liar can do it alone.

Until then, an uplink that is shared with other hosts should queue in the order of arrival.

**The test.** `TestALinkThatLeavesEachFlowLittleMoreThanItsProbesSlowsTheClock`, which is marked as expected to fail.
