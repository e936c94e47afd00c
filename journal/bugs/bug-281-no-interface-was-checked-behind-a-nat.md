# Bug 281: behind a NAT, an echo could come by any interface

**How it showed.** In the attack on [bug 225's fix](bug-225-a-beacon-that-answered-by-a-private-network.md), on real processes. No interface had the address at which seats reached the replicas, as at most providers of virtual machines.
The beacon's echoes came back over the private network, no replica saw a jam or warned of one, and the liar took half the escrow.

    PRIVATE=1 ALL=1 SITE=1 NAT=1 BEACON=private MBIT=10 RATE=14 SIZE=500 tools/repro/flooded-link.sh upstream

It had a twin, which was only read. Over IPv4 a peer's echo counted by whichever interface it came, so a peer that did not know its own seats' interface could answer past the flood.

**The cause.** The seats' interface was looked for only by its address. Even `seat_interface` was disregarded.

**The fix.** If no interface has the address, the one in `seat_interface` is used. If none is named, a replica with beacons uses the one that has its default route. A peer's echo is checked in both families.

**The tests.** `TestAReplicaBehindANATFindsTheInterfaceByWhichEchoesMustCome` and `TestAPeersEchoMustComeByTheSeatsInterface`. With the fix the command above made no tick until the script gave up.

**What it cost.** A replica behind a NAT whose beacons are not reached by its default route makes no tick until `seat_interface` is set.

**What is left.** The guess is wrong if the default route leads over a private network and seats come another way. Nothing is checked where the address is on loopback or a dummy, and the default route uses it as its source, unless `seat_interface` is set.

**The attack on the fix.** On real processes, a default route over the private network gave a lie 22 ticks: [bug 333](bug-333-the-default-route-led-astray.md).
