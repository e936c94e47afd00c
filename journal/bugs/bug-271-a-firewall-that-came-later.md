# Bug 271: a replica did not notice a firewall that was loaded after its seats had connected

This is a hole in the fix of [bug 6](bug-06-a-full-firewall.md).

**How it showed.** With `tools/repro/full-firewall.sh late`, a firewall that tracks the port is loaded while the replicas run, as a container runtime or a reload may do. A stranger fills its table, and the validator restarts.
No replica warned, and ticks went on while the validator was kept out. After 14 s one of its calls took a place that the stranger had let fall free, and only that told the replica. The truth won that one run, with 23 ticks of 30 left.
A stranger who leaves no place free would not be noticed at all.

**The cause.** A replica asked whether a connection was tracked only when it admitted it. A full table admits nobody. So a replica that restarts behind a full table would not know either, which was only reasoned.

**The fix.** It asks again of every direct connection, once a second. If it has none, a full table stops its ticks as though the port were tracked.

**The tests.** `TestAReplicaNoticesAFirewallThatIsLoadedAfterItsSeatsHaveConnected`, which failed before, and `TestAFullTableStopsTheTicksUnlessASeatsConnectionShowsThePortUntracked`.
In the script all five replicas now warn before the table is full, and it gives up waiting for the epoch, as it does with `tracked`.

**What it cost.** Two system calls a second for each connection. A leader whose table is full for another reason, and which no seat reaches directly, makes no tick.

**The attack on the fix.** In a test with a real firewall, one that does not take up old connections still went unnoticed. That was [bug 343](bug-343-a-firewall-that-left-old-connections-alone.md).
