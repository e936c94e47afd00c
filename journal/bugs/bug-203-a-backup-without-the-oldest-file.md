# Bug 203: a backup succeeded though the replica's oldest file had gone

**How it showed.** [Bug 191's fix](bug-191-a-backup-of-a-cut-archive.md) left it. With the oldest file of blocks deleted, `kestrel backup` exited with 0 and reported that it lacked none, though the retention still covered them.

**The cause.** The loss looked like pruning.

**The fix.** A replica notes its floor before it deletes a file. So a run fails if the backup begins with the first block of a file, and the replica's floor lies below that. It still writes what it could copy.

**The test.** `TestABackupSaysSoIfTheReplicasOldestFileIsGoneUnpruned` failed before. On real processes the run went from status 0 to 1, and to 0 again once the replica had mended itself. A replica that had pruned that file still gave 0.

**What it cost.** A run also fails if the replica has lost its note of the floor, or is being refilled and has come to the edge of a file. Both pass once the replica is whole.

**What is left.** A replica that is being refilled, or whose newest file has gone with no snapshot in it, still gave a backup with status 0. That is [bug 290](bug-290-a-backup-without-the-newest-file.md).

**The attack on the fix.** On real processes, a wiped replica whose peers had all lost their first file gave status 1, and 0 once all had pruned past it. A backup on a full disk and on a read-only one gave 1,
and the next run with room gave 0. The backup's *own* oldest file could still go unseen, which is [bug 291](bug-291-a-backup-lost-its-own-blocks.md).
