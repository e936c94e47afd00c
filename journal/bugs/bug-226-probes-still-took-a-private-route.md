# Bug 226: probes still took a private route

**How it showed.** In the attack on [bug 170's fix](bug-170-probes-took-a-private-route.md), by counting real datagrams in a network namespace. No theft was run. They left by the private interface in three cases:

- Over IPv6, always. Given both a source and an interface, Linux takes the interface only as a hint.
- If the replica's own address was of one family and its peer's of the other. That is usual for names with both, since the one look-up prefers IPv6 and the other IPv4.
- For 10 s after a look-up of the replica's own name had failed, which the flood itself can cause.

**The fix.** The interface is named in either family, and for IPv6 without a source. The last one found is kept while none is.
A socket that is bound to one address of IPv6 still follows its routes, so an echo over IPv6 counts only if it comes in by the seats' interface.

**The tests** are `TestAProbeLeavesByTheSeatsInterfaceInEitherFamily` and `TestAProbeLeavesByTheSeatsInterfaceThoughALookUpFails`, which failed before the fix, and `TestAnEchoCountsOnlyIfItComesByTheInterfaceThatItMust`.

**What it cost.** Replicas that are bound to addresses of IPv6, and routed to each other over a private network, make no tick without a beacon. A probe over IPv6 may come from any address of the seats' interface.

**What is left.** A replica whose own name has never been found, or stands for loopback on its machine, goes by its routes. A whole ledger was not run over IPv6.

**The attack on the fix.** It was only read. Over IPv4 a peer's echo still counted by any interface, which is part of [bug 281](bug-281-no-interface-was-checked-behind-a-nat.md).
