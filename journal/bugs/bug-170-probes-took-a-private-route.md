# Bug 170: probes took a private route

**How it showed.** It was the first reproduction of [bug 112](bug-112-one-uplink-before-most-replicas.md). Each replica's routes led to the others' seats' addresses over a private network, and a flood of the public links let a lie win.
Sites that are far apart and joined by a tunnel would be robbed in the same way, with no warning.

    PRIVATE=1 ALL=1 NEAR=1 MBIT=10 RATE=14 SIZE=500 tools/repro/flooded-link.sh upstream

**The cause.** A probe was addressed to a seats' port, but left by whichever interface the routes chose.

**The fix.** Probes and echoes leave by the interface that has the replica's own seats' address, and from that address.

**The tests.** `TestAProbeLeavesByTheSeatsInterfaceWhateverTheRoutesSay`. The command above, unchanged, now leaves the lie at 0, and the honest validator wins.

**What it cost.** Replicas that cannot reach each other by that interface make no tick, and `/readyz` says that their probes are lost. A strict `rp_filter` beside such private routes should do the same.

**What is left.** A replica behind a NAT that listens on every address, or whose address is on loopback or on an interface without multicast, still goes by its routes. A router beyond the machine may also
take a private way. A beacon covers both.

**The attack on the fix.** Real datagrams still left by the private route over IPv6, between families, and after a failed look-up: [bug 226](bug-226-probes-still-took-a-private-route.md).
On real processes, replicas that only a private network joins made no tick even with a beacon: [bug 227](bug-227-a-beacon-did-not-help-private-peers.md). Both are fixed.
