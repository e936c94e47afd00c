# Bug 280: a queue within the site made its neighbours seem far

**How it showed.** In the attack on [bug 112's fix](bug-112-one-uplink-before-most-replicas.md), on real processes. Packets within the site were delayed by 3 ms, and then its uplink was flooded.
The liar took half the escrow in both of these runs. In the first, one beacon was at the site and one far away. In the second there was none, and five machines that had refused to tick began to.

    export PRIVATE=1 ALL=1 SITE=1 SLOW=late MBIT=10 RATE=14 SIZE=500
    BEACON=near tools/repro/flooded-link.sh upstream
    MACHINES=1 tools/repro/flooded-link.sh upstream

A delay line stood in for the queue. We did not build a flood that keeps one without losing probes.

**The cause.** A long round trip in the last 6 s was taken for proof of distance. A short one proves nearness, but a long one proves nothing.

**The fix.** Peers no longer stand in for a beacon, however far they seem. An address that has echoed eight times within 2 ms stays near for as long as the replica runs.

**The tests.** `TestAQueueWithinTheSiteMakesNothingThereSeemFar`, and the case "all seem to be apart" of `TestReplicasThatShareAnUplinkTickOnlyWhileSomethingBeyondItEchoes`.
With the fix the honest validator won the first run. The second, with `SLOW=always`, made no tick until the script gave up.

**What it cost.** See bug 112. A beacon that moves away and keeps its address counts again only after the replicas at its site restart. So does one whose probes were once turned round by someone within 2 ms of them.

**The attack on the fix.** On real processes, one follower was restarted during the delay, and the liar took half the escrow: [bug 332](bug-332-a-restart-forgot-a-near-beacon.md), which is fixed.
With `BEACON=near SLOW=always` he did so too, and still can. No replica has then ever seen that beacon within 2 ms, so only its operator can know that it is behind the uplink. That is [bug 112](bug-112-one-uplink-before-most-replicas.md)'s limit.
