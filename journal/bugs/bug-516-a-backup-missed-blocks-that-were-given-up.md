# Bug 516: a backup missed blocks that had been given up

**How it showed.** A tester who attacked the fix of [bug 520](bug-520-no-way-to-give-up-an-unpruned-block.md) found it, on real processes. After a block had been given up, every new backup failed, and said to wait for a replica that was already whole.

**The cause.** The files below that block stay until they are pruned. The backup took any gap above a stored block for a loss.

**The fix.** A gap below the replica's noted floor is none.

**The test.** `TestABackupDoesNotMissBlocksThatTheReplicaHasGivenUp` failed before the fix.

**What it cost.** Nothing.
