# Bug 283: a fair queue passes the probes, and starves a seat

Since [every replica hears the seats](../deleting-the-relays.md#the-bugs), this needs a fair queue before three replicas at once. Trains of probes now show it, and slow or stop the clock.

## The fix

| option | verdict |
|---|---|
| Probes at 20 Mbit/s | Not built. Each replica would carry 160 Mbit/s each way and each beacon 100, for good, and 8 already [filled a thin link](bug-701-the-links-fill-a-thin-link.md). |
| Such probes only during a dispute | Not built. Any liar could then stop a chain whose beacons have under 100 Mbit/s. |
| **Probes that are fuller for an instant:** six of every twenty go back to back | Built. It adds no traffic. The clock runs at the flow's rate over 20 Mbit/s, by the median of five trains. Under 2.7 Mbit/s a round is void. |

Trains had failed once, as told below. Since then a round is made for 20 Mbit/s and not 100, so a train must be timed to 2.5 ms. A slow clock also pays its debt slowly, so a seat gets as many bytes as ever. And no leader hands over for its link.

| | before | after |
|---|---|---|
| In simulation, a second after each flow is left 0.5 to 18 Mbit/s | the clock runs too fast | its pace is at most the flow's rate over 20 Mbit/s |
| On real processes, 320 lies: ticks in the flood | all, at full speed | 1 in 110 s |
| the best lie | 2 | 2, both after the flood |
| 800 lies: ticks in the flood | all | 1 |
| the best lie | 0, but only 278 lies got in | 0 |

Those are the command below with `ALL=1 FAIR=20 RATE=24 FLOOD=110`, and then with `MEMBERS=100 LIES=800 BITS=25` too. Each was run once, on crowded cores. With `FAIR=34` the old code stopped too, since all five replicas now probe.
**So real processes show that the flood is now noticed, but not that a lie gained by it before.** Two ticks are within what any lie may have.

The marked test passes unchanged. `TestTheClockKeepsToTheRateThatAFlowCanHave` is new, and failed before.
`thin-link`, the outside check's `slow_refill`, `no-beacon` and `flood-follows-leader.sh` still pass. In three runs with no flood on a crowded machine, one replica's pace was halved for 0.3 s after its start was over.

## What is left

- The median takes up to a second to move. A flood that is on for under half of the time may pass it, and leaves the seat the other half. That was not played.
- A policer that lets a burst of 8 KB through passes the trains.
- Behind a fair queue, liars whose copies fill the link can now slow the clock too. The bound does not count that.
- A sound chain whose best beacon, or most of whose peers, have under 20 Mbit/s is slowed for good.

## As it stood with the relays

It was a gap in [the probes](bug-05-floods-that-no-counter-showed.md), and beacons do not close it.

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

**The test.** `TestALinkThatLeavesEachFlowLittleMoreThanItsProbesSlowsTheClock`, which was marked as expected to fail.
