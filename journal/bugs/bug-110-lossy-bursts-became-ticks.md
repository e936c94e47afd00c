# Bug 110: bursts that lost the honest answers became ticks

The fix of [bug 33](bug-33-short-bursts-stopped-every-tick.md) caused this theft.

**How it showed.** Five real replicas reached each other without crossing their flooded links, as they do behind one uplink. The flood was on for 190 ms in every 290, and there were 320 lies. The liar took half the escrow after 143 s.
Under the same flood, the program from before that fix made no tick in the 180 s for which we watched it.

    PRIVATE=1 ALL=1 NEAR=1 GAPS=1 MBIT=20 RATE=45 SIZE=750 MEMBERS=20 LIES=320 BITS=32 LIE_AT=spread FLOOD=200 \
      QUEUE="bfifo limit 8000" ON=190ms PERIOD=290ms tools/repro/flooded-link.sh pulsed

**The cause.** The counter gave back only a burst's own time, and left it to the probes to say whether packets were lost. Probes that do not cross the link always say that none was.

**The fix.** A replica takes its probes to be blind if peers within 2 ms make a majority with it, and reports the defence `uplink` as off. A round with a burst is then a tick only if every seat has finished its turn.
A seat that has lost its lines has not. One that has never called this replica is left out, so that a seat which nobody plays does not bring bug 33 back.

**The tests.** `TestABurstThatNoProbeCrossedMakesATickOnlyIfEverySeatWasHeard`, `TestWithoutProbesARoundWithABurstAndASilentSeatIsNoTick` and `TestProbesAreBlindWhenPeersThatAreCloseByMakeAMajority`. The command above takes too long for CI. With the fix, it made no tick while the flood lasted.

**What it cost.** Where most replicas are close together, bursts stop the ticks as they once did while some seat is silent or has gone away. Replicas that are close together on separate uplinks pay that too, and get the alert.

**What is left.** Replicas that are more than 2 ms apart behind one uplink are not noticed. Floods that the counter misses are [bug 112](bug-112-one-uplink-before-most-replicas.md).

**The attack on the fix** was only read, and **found a likely gap.** The doubt ends with its round (`Rounds.Applied`), though the probes remember a loss for 6 s, since TCP and the seat's calls back off for that long.
Where probes are blind, a flood of about 4 s that begins late in a round makes that round no tick. The next has no burst, and is a tick even if the seat is still waiting to send or call again. The flood can then be repeated.
Whether the seat stays out for that whole round depends on timing, which was not tried. It has since been shown and fixed, as [bug 144](bug-144-the-doubt-ended-with-its-round.md).
A seat that has not called since the replica started is not waited for at all.
