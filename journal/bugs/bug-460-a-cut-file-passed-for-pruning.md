# Bug 460: with no index, a file of blocks that was cut short still passed for pruning

**How it showed.** A tester who attacked the fix of [bug 400](bug-400-damage-passed-for-pruning.md) found it, on real processes. The one replica that kept every block was restored from a backup, which has no index.
One file had lost its last 40 bytes. The replica raised its floor above the lost block, reported no damage, and said that it was whole. Zeroing a file's first 4 KiB did the same.

**The cause.** Without an index, a block was in doubt only if it failed its digest. One whose slot pointed past the end of the file, or had been zeroed, looked like one that was never held.

**The fix.** `archive/traces.go` looks for both traces that a lost block can leave. Any slot that leads to no good block puts that block in doubt.
And before blocks are forgone, the bytes that no slot names are searched for their headers.

**The tests.** `TestDamageIsNotTakenForPruningWhenThereIsNoIndex` has three cuts and three ways to zero slots, and all six failed before.
`TestWhatAPowerCutLeavesDoesNotKeepAGapFromBeingForgone` checks that a replica which was long away can still settle for less.

The same tester saw that bug 400's change to `TestABlockThatNobodyHasAnyMoreCostsNoOtherBlock` had lost a check: that a sweep spares what lies below a forgone gap.
`TestASweepSparesWhatLiesBelowAForgoneGap` has it now, and fails if `sweep` takes the floor for what is kept.

**What it cost.** A block that a power cut tore looks like one that was damaged. If it lies just below what the peers keep by the time of the restart, the replica counts as a lost disk until the operator supplies it or gives it up.
That was already so for a torn block that failed its digest. Each try at a gap also reads the slots of its files.

**What was weighed.** Doubting every empty slot of a file that has unnamed bytes would be simpler. But one torn block before a long absence would then leave a replica lost for good.

**A backup that has lost a whole file.** A backup never has an index, so that was the likeliest way to lose a block without trace. It now notes its newest block in `archive/last`, beside its oldest in `archive/first`.
A replica that is restored from it doubts any block between the two that it lacks and has not pruned. To give such blocks up, the operator also deletes `archive/last`. An older backup gets the note at its next run.
`TestAFileThatABackupHasLostIsNotTakenForPruning` fails without this, and `TestAReplicaThatWasRestoredLongAfterItsBackupSettlesForLess` checks that later gaps can still be forgone.

**What was still open.** With no index and no such note, a block that leaves neither trace is still forgone. That is so if its file is gone or has no bytes at all, or if its slot and its header are both destroyed.
A lone block without a slot is also missed if it follows other unnamed bytes, none of which are its parent's or its child's.
The replica then calls that block and all older ones pruned, and says that it is whole. It takes a replica that keeps more than its peers, and damage beside a lost index. `TestAFileThatIsLostWithTheIndexIsNotTakenForPruning` was marked as expected to fail.

We built a wider rule, which doubts any lacking file that is older than the newest ones and was not pruned. That test then passes. But an empty disk that is refilled from peers that prune never becomes whole (`no peer supplied block 1023`).
The two disks have the same files, as does one that was long away, and those must be able to settle for less. To move a file and the index away is also how an operator gives up a block.
The cure is for a running replica to keep a second list of the blocks that it has held, and a command to give one up. That is a new format on the disk, and was not built.

## The second fix: report the gap, and do not explain it

Each fix above made a better guess at *why* a block is absent, because a wrong guess was silent. Two disks with the same files can have different pasts, so no guess is always right. Now neither guess is silent.

A block that the archive would keep, that some replica has pruned and that no peer supplies, is a **gap**. It is listed in `Disk.gaps`, counted by a metric, logged, and raises a ticket. A question that reaches into it is answered `not held here`.
Only the replica's retention or its operator's `keep_from` makes a block "pruned". So the search for traces went (`traces.go`), and so did the backup's note `last`, the guess from the look of the files (`floorOfFiles`, `unnotedFloor`) and the empty archive's note: about 200 lines.
Giving a block up took three steps with files moved by hand, and is now one setting.

Three things differ from the review's proposal, which would have removed about 450 lines.

- **A block that no replica has pruned stays lacking,** and so does one that is known to be damaged here. The proposal calls a replica whole once it has what the ledger needs. But a gap shortens the time for which the ledger can vouch that a reference is unused,
  so a block that all five have lost must make them answer `unavailable` until an operator has decided. A read error may also pass, and a lacking block is tried again.
- **A gap is asked for again only at a start.** If the floor could fall, a query that read the index before a refill, and the floor after it, would deny a move that exists.
- **`Disk.floor` keeps its meaning,** the oldest block from which the replica holds every one. Clients choose a replica by it.

**What it costs.** A replica whose retention was made longer has a gap until its retention passes it, or `keep_from` is set. That is true, and used to be hidden. A replica that `a70a977` pruned has no note of that, until it has run once with its old retention.

| test | what became of it |
|---|---|
| `TestDamageIsNotTakenForPruningWhenThereIsNoIndex` | The same six faults and two more. Each lost block must be lacking or in a reported gap, also after a restart, and each sound one must be served. It used to demand "lacking". |
| `TestAFileThatIsLostWithTheIndexIsNotTakenForPruning`, `TestAFileThatABackupHasLostIsNotTakenForPruning` | Its case "deleted", and `TestALostFileIsReportedAsAGapUntilTheOperatorGivesItUp` on a cluster. |
| `TestAnArchiveWithNoNoteTellsFromItsFilesWhatItHasPruned` | `TestBlocksThatNoReplicaHasSaidItPrunedStayLackingUntilTheOperatorSpeaks`, with both of its disks. |
| `TestAnOperatorGivesUp...`, both | The same faults, with the runbook's new step. |
