# Bug 2257: a restarted watcher lost the verdicts of pruned epochs

**Found by** the outside check.

**How it showed.** A provider that had kept its disk answered `not_found` for a verdict that was in its files.

**The cause.** A file is read with its epoch's end, which shows that no restore has undone it. After a restart only the ledger knew that end, until it pruned the epoch. Bug 2104 had left this.

**The fix.** The watcher writes each end beside the verdicts. It uses that for a pruned epoch after its `trusted_epoch`, since it has executed all of those on the way to the present state.

**What is left.** It still gives no verdict of a pruned epoch that an earlier release executed, or that is at or before `trusted_epoch`. If the disk fails after a restore for so long that an epoch's new verdicts are forgotten, the undone ones stay, and would be given once the epoch is pruned.

**The cost.** A new kind of file, with 32 bytes for each epoch, and one more synced write in the background, which was not timed.

**The test.** `TestARestartKeepsTheVerdictsOfAPrunedEpochUnlessThatWasUndone` failed before.
