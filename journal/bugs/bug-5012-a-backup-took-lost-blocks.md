# Bug 5012: after a recovery, the scheduled backup took in the lost blocks

**How it showed.** A model's test of the operator's tools found it, on real processes. A replica's own disk was put back after `kestrel recover`. The next backup beside it added 21 lost blocks and exited 0, and no sound replica could add to it again.

**The cause.** A backup reads only files, and took any block whose parent fitted. Nothing on the disk said that its replica had yet to rejoin.

**The fix.** A replica writes the file `unjoined` at each start, and deletes it when its gate opens. A backup refuses while it is there, before and after it reads. [Bug 5220](bug-5220-a-backup-of-a-lost-disk-that-was-never-started.md) is what remains.

**The test.** `TestABackupTakesNothingFromADiskOfALostHistory` failed before, both for a replica that knows of the loss and for one that is cut off.

**What it cost.** A replica whose gate is shut cannot be backed up.
