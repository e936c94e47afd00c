# Bug 2605: an old replica skipped a hold by a snapshot

**Found by** the tester of the operator's tools, with `old-replica-passes-a-hold.py`.

**How it showed.** After a hold, 3fddd8af on an empty disk took a peer's snapshot and said that it was ready. It could never fetch the older blocks, so `safe-to-stop` refused for the others.

**Cause.** Only the archive's label told of the hold.

**Fix.** Once its label does, a replica sends snapshots that always have section 9, with an empty list if need be. 3fddd8af refuses those, logs why, and stays behind its gate.

A new section would be plainer, but would also keep out the builds that know of holds, as in [bug 2402](bug-2402-a-snapshot-kept-old-replicas-out.md). Before a hold nothing changes, and the ledger's state never does.

**Cost.** Nine bytes. The old replica asks for the snapshot again and again, until it is stopped or upgraded.

[Bug 2824](bug-2824-a-snapshot-lost-its-mark.md) was the rest.

**Test.** `TestOnlyAnExportAfterAHoldHasASectionThatStopsEarlierReleases` failed before. The script exits 0.
