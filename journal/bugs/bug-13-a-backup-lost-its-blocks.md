# Bug 13: backing up a refilled replica destroyed blocks that the backup held

**How it showed.** A replica's disk was replaced between two backups. Its first file of blocks then began at its floor, and rsync put that over the backup's complete file.
Once the peers had pruned them, up to 1,023 blocks were gone, and a paid withdrawal was "pruned" on a replica restored with the retention `forever`.

**The cause.** The unit of copying was the file, and the newer file was taken for the fuller. A damaged file, or one of another chain or another history, would have replaced a good one in the same way.

**The fix.** `kestrel backup` ([bug 12](bug-12-a-backup-that-never-paid-again.md)) merges by block. A file's draft starts as a copy of the backup's own, and gains only the blocks that it lacks or has damaged.
A block is copied only if the block after it names it as its parent, and the new blocks must lead down to the backup's last one. So another history is refused, whether it is shorter than the backup's or longer.

**The tests.** `tools/repro/backup-of-a-refilled-replica.sh` restored with a floor of 796 before, and restores with a floor of 1 now. `TestABackupKeepsTheBlocksThatARefilledReplicaLacks`,
`TestAnotherHistoryNeverEntersABackup`, `TestADamagedReplicaNeverSpoilsABackup` and `TestTheNextRunMendsADamagedBackup` cover the twins.

**What it cost.** If every replica has pruned the block after the backup's last, nothing can show that their chain continues it. The run is then refused, and the operator starts a new directory.
So backups must be closer together than the retention. After a restore that lost blocks, the new history needs a new directory too.

**What was rejected.** Merging across a gap on the strength of the epochs that both ledgers list. Two histories can part within the backup's last, open epoch, and that list would not show it.

**The attack on the fix.** Only read, for a source that has a disk from before a loss, a gap, or a floor that rises during the run. None was found to take a block from the backup, or to mix two histories in it.
