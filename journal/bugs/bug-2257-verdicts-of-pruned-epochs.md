# Bug 2257: a restarted watcher lost the verdicts of pruned epochs

Closed by [naming the history](../naming-a-history.md).

**Found by** the outside check.

**How it showed.** A provider that had kept its disk answered `not_found` for a verdict that was in its files.

**The cause.** A file is read with its epoch's end, which shows that no restore has undone it. After a restart only the ledger knew that end, until it pruned the epoch. Bug 2104 had left this.

**A fix that we undid.** The watcher wrote each end beside the verdicts, and used that for a pruned epoch after its `trusted_epoch`. That made [bug 2270](bug-2270-an-undone-verdict-was-given.md), a wrong answer, which is worse than a missing one.

**The fix.** The watcher keeps [a log of ends](../ends-of-pruned-epochs.md), each with the hash of a block. It uses only those up to the last block that the ledger still has.

**The cost.** 88 bytes for each epoch, or for each 16 blocks if that is more, and at most one more sync in a block.

**The tests.** `TestARestartKeepsTheVerdictsOfAPrunedEpochUnlessThatWasUndone` failed before, and bug 2270's still passes. On real processes, a pruned epoch's verdict now outlasts a kill, and then a restore.

**An absence of the whole retention** left no block to compare. The log now stands if [the ledger can have lost none meanwhile](../ends-of-pruned-epochs.md#a-log-of-ends), which `TestAWatcherThatWasAwayForTheRetentionKeepsItsVerdicts` tests.
The first build failed on real processes, where a session can begin at the genesis, whose cursor has no stamp. `TestAWatcherKeepsItsVerdictsThoughThePowerFailedWhileItWasLongAway` is marked for the rest.
