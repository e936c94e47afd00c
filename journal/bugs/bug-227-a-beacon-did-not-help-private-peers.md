# Bug 227: a beacon did not help replicas that only a private network joins

**How it showed.** [Bug 170's fix](bug-170-probes-took-a-private-route.md) caused it. Five real replicas with a sound beacon and the shipped firewall, whose public networks do not reach each other, made no tick. There was no flood.

    PRIVATE=1 WALLED=1 NEAR=1 BEACON=1 FIREWALL=1 MBIT=10 tools/repro/flooded-link.sh none

**The cause.** Probes to peers were held to the seats' interface even when a beacon vouched for that link.

**The fix.** A replica that names beacons probes its peers by its routes, and its card asks them to echo by theirs. The prober's beacons decide, and not the echoer's, so a replica without one is still answered over the link that a flood would fill.

**The test** is `TestOnlyAReplicaWithABeaconIsAnsweredOverAPrivateNetwork`, which failed before the fix. In the command above the honest validator now wins.

**What it cost.** A card has one more field. Replicas with private routes to each other now rely on their beacons alone, as those at one site do.

**What is left.** They still need some route to each other's seats' addresses. Without one they make no tick, and `/readyz` says so.

**The attack on the fix.** It leaves all to the beacons, so it was attacked through them, on real processes: see bugs [280](bug-280-a-queue-made-neighbours-seem-far.md) and [281](bug-281-no-interface-was-checked-behind-a-nat.md).
