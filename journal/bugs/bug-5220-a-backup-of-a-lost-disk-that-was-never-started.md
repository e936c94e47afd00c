# Bug 5220: a backup takes the blocks of a lost disk on which no replica has started

**How it showed.** A model's reading of the fix of [bug 5012](bug-5012-a-backup-took-lost-blocks.md) found it. It is open. A disk is put back after a restore, and a backup runs on it before its replica starts. The backup must also hold no block of the new history yet.

**The cause.** That disk is, in every byte, the disk of a sound replica which has been stopped, and a backup reads only files.

**What was weighed.** Refusing every replica that is not running would stop backups of stopped replicas and of backups, which work today. Asking the ledger would need its addresses, which no scheduled backup is given.
The runbook has the operator back up at once after a recovery. The backup then refuses the lost disk as another history.

**The test.** `TestABackupTakesNothingFromALostDiskOnWhichNoReplicaHasStarted` is marked.
