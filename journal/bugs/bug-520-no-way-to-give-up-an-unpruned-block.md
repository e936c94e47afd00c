# Bug 520: the runbook's way to give up a block did nothing if no replica had pruned it

**How it showed.** A tester of the operator's tools found it, on real processes. The whole ledger was restored from a backup in which one old block had a flipped bit. On each replica the file and the index were then moved away, as the runbook said.
No floor rose. All five stayed lost disks, feeds from the start were `unavailable`, and `kestrel safe-to-stop` refused every replica.

**The cause.** The cure was written for [bug 400](bug-400-damage-passed-for-pruning.md), where the peers had pruned the block. It removes the traces of the loss, but an archive forgoes only what some replica has pruned.

**The fix.** The fault was the runbook's, and the code is unchanged. [The steps](../../docs/runbook/damaged-disk.md#giving-up-a-block) now remove the traces from every replica that lacks the block, since one that withholds it keeps the others waiting (bug 476).
One replica then runs with a short retention until the others have settled, and afterwards fetches back from them what it deleted.

**The test.** `TestAnOperatorGivesUpABlockThatNoReplicaHasPruned` takes five archives through the steps, when one had held the damaged block and when all had. It checks that the old cure alone leaves all five lacking it.
The tester's script passes on real processes with the new steps added, and so does a variant in which three replicas hold the damaged file.

**What it cost.** Two more restarts of one replica, which indexes and fetches again what it pruned beyond the block.

**What was weighed.** A missing file and index could count as the operator's word even if nobody has pruned. But a restored backup has no index, so one file lost from it would silently end all older history on every replica.
A setting that names the block would take fewer steps, but would be a second way to raise a floor.
