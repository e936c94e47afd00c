# Bug 291: a backup that had lost the last copy of some blocks said that all was well

**How it showed.** A backup lost a file of blocks that the replicas had pruned. Every later run exited with 0, and the runbook says to watch that status. A gap got a line in the report. The loss of the oldest file only changed the first block that was printed.

**The cause.** The status said only whether the replica had supplied all that it should. And a backup did not know what it had once held.

**The fix.** A backup notes its oldest block in `archive/first`. A run fails, after it has added the new blocks, for as long as any block from there on is missing.

**The test.** `TestABackupSaysSoUntilItHasAgainTheBlocksThatItLost` failed before. On real processes, with the backup's oldest file deleted, the status went from 0 to 1.

**What it cost.** One small file, which an older backup gains at its next run. If no replica has the blocks, the runs fail until the operator starts another backup.

**What it cannot do.** If the note is lost together with the oldest files, nothing shows that they were there.

**The attack on the fix.** On real processes, a backup whose whole disk was not mounted began again and exited with 0. That is [bug 353](bug-353-a-backup-whose-disk-was-not-mounted.md).
