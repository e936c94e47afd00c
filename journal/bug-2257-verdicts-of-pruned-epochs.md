# Bug 2257: a restarted watcher lost the verdicts of pruned epochs

**Found by** the outside check.

**How it showed.** A provider that had kept its disk answered `not_found` for a verdict that was in its files.

**The cause.** A file is read with its epoch's end, which shows that no restore has undone it. After a restart only the ledger knew that end, until it pruned the epoch. Bug 2104 had left this.

**A fix that we undid.** The watcher wrote each end beside the verdicts, and used that for a pruned epoch after its `trusted_epoch`. That made [bug 2270](bug-2270-an-undone-verdict-was-given.md), a wrong answer, which is worse than a missing one.

**Open.** A sound fix must keep something that names the history, such as the closing block's hash. Until then the outside check's chain `continuous` can break P31 and P59. `TestARestartKeepsTheVerdictsOfAPrunedEpochUnlessThatWasUndone` shows it.
