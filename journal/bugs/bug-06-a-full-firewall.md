# Bug 6: a stranger filled the firewall's table

**How it showed.** Behind the firewall that the runbook asked for, a stranger made 262,144 flows with hails. A validator that restarted never got in again, and a lie won. No replica warned.

**The cause.** A firewall that tracks connections drops each new one once its table is full, before any badge is read. Raft and the liars kept their old connections, so the ticks went on.

**The fix.** `deploy/` has a firewall for a replica and one for a validator. They track no open port, so no stranger can add a flow. An operator may still use another, so the replica asks the kernel
whether each seat's connection is tracked, which takes no privilege. If one is, it warns, and makes no tick while the table is nearly full. That turns the theft into a delay.

**The tests.** `tools/repro/full-firewall.sh shipped` loads both files, with the same attacker: the table stayed empty, and the truth won. With `tracked` the lie used to win. Now no tick is made,
and the script gives up waiting, since its stranger outlasts it. `TestAReplicaCanTellThatItsPortIsTrackedAndTheShippedFirewallEndsThat` and `TestNoTickIsMadeWhileTheFirewallHasNoRoomForASeat` are quick.

**What it cost.** Behind a firewall that tracks the port, a stranger can stop the clock. A stateless firewall must let in whatever poses as a peer's reply, so the resets that answer those are limited.

**What it does not see.** A table on another machine, or outside the replica's container. The runbook says to have none. A validator does not check its own machine's table.

**The attack on the fix.** The firewalls and the code were only read. They let in the ICMP errors that [bug 111](bug-111-forged-errors-stopped-the-probes.md) forges, as they must. No way was found to add a tracked flow.

**A second attack, on real processes,** loaded a tracking firewall after the seats had connected. No replica noticed, which is [bug 271](bug-271-a-firewall-that-came-later.md).
The script's own stranger had stopped drawing replies, which is [bug 272](bug-272-a-stranger-whose-hails-were-too-old.md). With him mended, the shipped firewalls kept the table empty, and the truth won.
