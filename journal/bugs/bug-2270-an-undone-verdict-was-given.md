# Bug 2270: a watcher called an overdraft accepted and confirmed

**Found by** the tester of bug 2257's fix, with `undone-verdict.py`. That fix made it, and no release had it.

**How it showed.** A watcher was stopped across a restore. The lost transfers were sent again in another order, and reached the same state. Once those epochs were pruned, it gave the lost history's verdicts.

**Cause.** An equal end was taken for an equal history.

**Fix.** We undid the fix of bug 2257. [The next](../ends-of-pruned-epochs.md) goes by the hashes of blocks.

**Test.** `TestGivesNoUndoneVerdictThoughBothHistoriesReachOneState`.
