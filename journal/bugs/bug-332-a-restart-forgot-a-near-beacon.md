# Bug 332: a replica that restarted forgot which beacon was near

**How it showed.** In the attack on [bug 280's fix](bug-280-a-queue-made-neighbours-seem-far.md), on real processes. One follower restarted while packets within the site were delayed, and took the beacon there for a far one.
When the uplink was flooded, it alone said that it was prompt. So the leader handed over to it, and the liar took half the escrow.

    PRIVATE=1 ALL=1 SITE=1 MBIT=10 RATE=14 SIZE=500 BEACON=near SLOW=late RESTART=1 tools/repro/flooded-link.sh upstream

**The cause.** Each replica remembered nearness by itself, and only while it ran.

**The fix.** A replica's card lists the peers and the beacons that it has itself found near. A peer that is on that list takes those beacons to be near as well. A replica at another site does not, since for it they are sound.

**The test** is `TestAReplicaThatRestartsBehindAQueueIsToldWhichBeaconIsNear`. With the fix the lie gained no tick in the command above, and the honest validator won.

**What it cost.** A card has one more field, which an older release disregards.

**What is left.** Nobody remembers if all the replicas at the site restart during the delay. That also takes an operator who has named a beacon at the site, and has left its alert unanswered.
