# Bug 333: behind a NAT, the default route led away from the seats

**How it showed.** In the attack on [bug 281's fix](bug-281-no-interface-was-checked-behind-a-nat.md), on real processes. The replicas' default routes led over a private network, and seats came by another interface.
The beacon was probed past the flooded uplink, and no replica saw a jam. The lie had 22 ticks of its 30 when the flood ended.

    PRIVATE=1 ALL=1 SITE=1 MBIT=10 RATE=14 SIZE=500 BEACON=private NAT=astray INTERNET=1 tools/repro/flooded-link.sh upstream

**The cause.** The seats' interface was guessed, though each seat's call shows it.

**The fix.** The first call of a seat from the Internet names the interface, in place of the default route. `seat_interface` still comes first.

**The test** is now bug 155's. With the fix the command above made no tick until the script gave up, since that beacon never echoes by the seats' interface.

**What it cost.** Behind a NAT, with two ways in from the Internet, the first seat to call chooses between them. If no beacon echoes by that one, there is no tick until `seat_interface` is set, and `/readyz` says that no beacon echoes.

**What is left.** The guess stands until such a call, and for up to 10 s more. So it stands for a replica that starts during the flood, or whose seats all have private addresses. The runbook tells such an operator to name the interface.

**The attack on the fix** found [bug 155](bug-155-a-liar-chose-the-way-of-the-probes.md), by reading. A call now stops the ticks, and does not move the probes.
