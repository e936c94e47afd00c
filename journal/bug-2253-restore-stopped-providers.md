# Bug 2253: a restore of a pruned chain stopped every provider

**Found by** the tester of the validator, the watcher and the provider, with `restore-stops-provider.py`. The fix of bug 2007 had made it.

**How it showed.** After a restore from a fresh backup, a running provider refused to buy for want of epochs that it had executed itself.

**The cause.** The restore undid the audit's cursor. The audit dropped all progress, found the first blocks pruned, and took the recorded state on trust.

**The fix.** If the last session passed through the state from which the new one begins, the audit goes on from there, and trusts no more than before.

**What is left.** Those ends are in memory. A provider that restarts with a checkpoint which the restore has undone still needs `trust_up_to` on a pruned chain. `TestARestoreCostsNoTrustThoughTheProviderRestarts` shows that, and is marked.

**The cost.** None. It also saves a replay of the chain.

**The test.** `TestARestoreToACheckedStateCostsNoTrustThoughTheChainIsPruned` failed before. The script now exits 0.
