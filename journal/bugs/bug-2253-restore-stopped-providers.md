# Bug 2253: a restore of a pruned chain stopped every provider

**Found by** the tester of the validator, the watcher and the provider, with `restore-stops-provider.py`. The fix of bug 2007 had made it.

**How it showed.** After a restore from a fresh backup, a running provider refused to buy for want of epochs that it had executed itself.

**The cause.** The restore undid the audit's cursor. The audit dropped all progress, found the first blocks pruned, and took the recorded state on trust.

**The fix.** If the last session passed through the state from which the new one begins, the audit goes on from there, and trusts no more than before.

**A restart.** Those ends were in memory, so a provider that was stopped across the restore still needed `trust_up_to`. So did one that had restarted since the backup, as the tester of the clients found (`TestARestoreCostsNoTrustThoughTheProviderRestartedSinceTheBackup`). Both now read them from the log.
If the chain has gone on to states that it never saw, it executes from [a spare checkpoint](../ends-of-pruned-epochs.md#spare-checkpoints).

**The cost.** Two more copies of the state on its disk.

**The tests.** `TestARestoreToACheckedStateCostsNoTrustThoughTheChainIsPruned`, `TestARestoreCostsNoTrustThoughTheProviderRestarts` and `TestAProviderGoesOnFromASpareAndKeepsTheVerdictsThatARestoreLeft` each failed before.
On real processes, a provider that was stopped across a restore bought again within 10 s of its start.
