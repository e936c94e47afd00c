# Bug 5343: a backup deleted the state from which its oldest blocks can be checked

**How it showed.** A model's test of the operator's tools found it, on real processes. A backup was begun on a chain that had pruned, and was run again after more pruning. Once it was restored, a new watcher had to take 44 of its epochs on trust.

**The cause.** A backup keeps its blocks for good, but each run deleted every old state that the replica no longer had.

**The fix.** A run also keeps the backup's oldest whole state whose following blocks the backup has held. If that state has been damaged, the next takes its place. A backup that begins at block 1 needs none, since it has the genesis.

**The test.** `TestABackupKeepsTheStateFromWhichItsOldestBlocksCanBeChecked` failed before.

**What it cost.** One more state on the backup's disk, which each run reads unless it has `--no-verify`. States that earlier runs deleted do not come back.
