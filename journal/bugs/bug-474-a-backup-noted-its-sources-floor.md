# Bug 474: in a backup of a replica that prunes, damage passed for pruning

**How it showed.** A tester of the core found it, on real processes, by attacking the fix of [bug 460](bug-460-a-cut-file-passed-for-pruning.md). A backup held 3,074 blocks, most of which every replica had pruned. One byte of it was changed, and it was restored to keep everything.
The replica said that it was whole, and called the 1,955 sound blocks below the damage pruned.

A tester of the operator's tools found it too.

**The cause.** A backup copied its source's note of how far that had pruned, though it kept older blocks itself. A replica takes whatever it lacks below its own note for pruned.

**The fix.** The backup's note goes no higher than the oldest block that it has ever held.

**The test.** `TestABackupDoesNotNoteAsPrunedTheBlocksThatItHolds` failed before the fix, and the tester's script passes with it.

**What it cost.** A replica that is restored from a damaged backup, and is to keep the damaged block, counts as a lost disk until the operator supplies that block or gives it up. An older backup keeps its note until its next run.
