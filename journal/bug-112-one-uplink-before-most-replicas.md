# Bug 112: one uplink before most replicas

This bug is open. It is what remains of [bug 5](bug-05-floods-that-no-counter-showed.md).

**How it shows.** Five real replicas reach each other without crossing their flooded links. The flood is for a neighbour, so no interface counts it, and the lie wins.

    PRIVATE=1 ALL=1 NEAR=1 MBIT=10 RATE=14 SIZE=500 tools/repro/flooded-link.sh upstream

**The cause.** Nothing that the leader trusts lies beyond the link. It sees only that one seat does not answer, and any liar can look like that.

**Why it stays.** If a silent seat alone stopped the clock, one liar could stop every withdrawal. If the replicas outside a majority's site had to echo, two dead ones would stop it.
A fix needs something outside the uplink that echoes probes, which no deployment has today. The replica reports the defence `uplink` as off, which fixes nothing.

**The test.** `TestAFloodOfOneUplinkBeforeMostReplicasHelpsNoLie`, which is marked as expected to fail. It plays pulses that are too short for the counter, on the rounds alone.
