# Bug 5430: during an upgrade, the new gate took a lost history's entries on trust

**How it showed.** A model's test of the fix of [bug 5010](bug-5010-a-returned-disk-stopped-the-ledger.md) found it, on real processes. Some replicas ran `727021fe`, and both histories had one term.
A lost disk on the one upgraded replica passed its gate, and the replica then exited at a block that diverged. With the lost disk on the one old replica, a cold start put its entries into the four sound logs, and all four exited.

**The cause.** A replica of `727021fe` answers no compare. The gate took that unknown verdict for "held", and fetched from its own last position, which the other history has too.

**The fix.** If the verdict is unknown, the gate fetches the last entry that it has applied, and compares that itself. A difference counts as a diverged log always did.
While a quorum runs, and some of it has no marks, the gate takes no cold exit to a log that is itself behind a gate. The warm exit then decides.

**The tests.** `TestALostDiskIsReplacedBesideReplicasThatCannotCompare` and `TestNoEntryIsTakenFromALostDiskThatCannotCompare` failed before. `TestASoundDiskIsKeptBesideReplicasThatCannotCompare` guards against a false alarm.
Every story of one history now also fails if a gate doubts its disk, or finds rivals. The gate used to exit there, which those stories noticed.

**What it cost.** During an upgrade, each gate fetches one entry more, and an upgraded replica that restarts with the best log waits for a leader.

**What was rejected.** Copying the state whenever the verdict is unknown would rebuild the index at each restart of an upgrade.

**What it cannot do.** The old program's own gate is as it was. It opens on a lost disk, and at a cold start it takes a lost log from any peer.
If the best log of a cold start is an old replica's, and no longer reaches back to the others' last entry, they take it that they lag, and copy its state. So the runbook says to finish an upgrade before such a disk is put back.
