# Bug 191: the backup of an archive that was cut short said that all was well

**How it showed.** A stopped replica's newest file of blocks was cut short. `kestrel backup` copied the blocks before the cut, and exited with 0. The same held for the oldest file, if it was cut within its slots.

**The cause.** The backup noticed only a gap between good blocks. A loss at either end looked like a replica that lags, or one that has pruned.

**The fix.** A run also looks beyond both ends of the backup. It fails if a slot there names bytes that are missing or wrong, if a file is too short for its slots, or if the replica has a snapshot of a later block.
It still writes what it could copy, and says that it left blocks out. Blocks below the replica's noted floor do not count, since the replica would never mend those.

**The test.** `TestABackupSaysSoIfTheReplicasArchiveIsCutShort` failed before.

**What it cost.** A run that finds such a block looks again after half a second, since a running replica may be writing it.

**What it cannot do.** If the newest file is deleted whole and no snapshot lies in it, or the oldest is deleted whole, the files are those of a replica that lags or is being refilled.
Both have since been told apart: see [bug 290](bug-290-a-backup-without-the-newest-file.md).

**The attack on the fix.** An oldest file that is deleted whole can be told from pruning after all, and is [bug 203](bug-203-a-backup-without-the-oldest-file.md). The outside check's theme `backup` ran 69 backups of live replicas, and none failed without a listed reason.
