# Bug 225: a beacon that answered by a private network

**How it showed.** In the attack on [bug 112's fix](bug-112-one-uplink-before-most-replicas.md). The beacon was 100 ms away, but its routes led back over a private network. Its echoes passed the flood, no replica saw a jam, and the liar took half the escrow.

    PRIVATE=1 ALL=1 SITE=1 BEACON=private MBIT=10 RATE=14 SIZE=500 tools/repro/flooded-link.sh upstream

**The cause.** A replica chose the way by which a probe left. But a flood fills the way in, and the beacon chose that.

**The fix.** A beacon's echo counts only if the kernel says that it came in by the interface that has the seats' address.

**The tests** are `TestABeaconsEchoMustComeByTheSeatsInterface` and `TestAnEchoCountsOnlyIfItComesByTheInterfaceThatItMust`. With the fix the command above makes no tick, during the flood or after it, and was stopped by hand. The leader says that no beacon echoes by the seats' interface.

**What it cost.** Such a beacon is of no use until its routes are mended. No format changed.

**What is left.** A private way that joins the public one before the replica's interface cannot be seen. Nor is anything checked if no interface has the seats' address.

**The attack on the fix.** On real processes, that last gap let a lie win behind a NAT. It is [bug 281](bug-281-no-interface-was-checked-behind-a-nat.md), and is fixed.
