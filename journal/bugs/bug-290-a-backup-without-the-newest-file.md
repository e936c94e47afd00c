# Bug 290: a backup succeeded though the replica's newest file had gone

**How it showed.** [Bug 191](bug-191-a-backup-of-a-cut-archive.md) and [bug 203](bug-203-a-backup-without-the-oldest-file.md) left it. If a stopped replica lost its newest file of blocks, and had no snapshot in it,
`kestrel backup` left out up to 1,024 saved blocks and exited with 0. It did the same if the last slots of that file were zeroed, and for a replica that was still fetching its old blocks.

**The cause.** Each looked like a sound replica with a shorter chain, or with a higher floor.

**The fix.** A replica now makes its next file before it fills the present one. So its newest file is never full, and a run fails if it is. A run also fails if that file ends in bytes that no slot names,
and if the backup begins above the floor that the replica has noted. It still writes what it could copy.

**The tests.** `TestABackupSaysSoIfTheReplicasNewestBlocksAreGoneWithoutATrace` and `TestABackupSaysSoIfTheReplicaIsStillBeingRefilled` failed before. `TestASoundReplicaIsBackedUpWhereverItStopsBetweenTwoFiles` guards against a false alarm.
On real processes, with the newest file and both snapshots deleted, the status went from 0 to 1. Thirty backups of a running replica, up to its second file, all gave 0.

**What it cost.** No format changed. A run fails needlessly on a source that stands just at the end of a file and did not append that block itself, such as another backup. It also fails on one that was killed
while it wrote a block. Both pass after the source's next block.

**What was rejected.** A note of the newest height can be lost along with the file. The log says how long the chain was, but cannot be read steadily while its replica runs.

**What it cannot do.** A file that is replaced by an earlier copy of itself is, in every byte, that of a replica which stopped earlier. Only the time of the last block, which each run prints, shows that.

**The attack on the fix.** It was only read, for false alarms from a replica that has pruned, has been refilled, or stands at the end of a file. None was found beyond those under its cost.

## A file that is an earlier copy of itself

A model's test showed it on today's archive: with the newest file and the snapshots of 100 blocks before, a stopped replica was backed up with no error. The record of runs has since come, and shows how long the chain was.
A run now fails if that record goes beyond its last block. `TestABackupSaysSoIfAFileOfBlocksIsAnEarlierCopyOfItself` failed before. It costs the reading of one small file.

**It is still open** for a copy that is under 64 blocks old, since the record is written only so often, and if the record is put back too. `TestABackupSaysSoIfAFileOfBlocksIsACopyFromMomentsBefore` is marked.
A running replica finds and mends such a file by itself.
