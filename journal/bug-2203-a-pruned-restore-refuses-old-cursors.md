# Bug 2203: once a restore is pruned, every bare cursor is refused

The tester of bug 2020's fix found it, with `upgrade-of-restored-pruned-chain.py`. On a chain that `3fddd8af` had restored long before, the upgrade alone stopped the example exchange. Nothing is lost, and the refusal is loud.

**Cause.** How far the lost blocks reached is worked out from the last block before the restore. Once that is pruned, [any height may be a lost one](cursors.md).

**Fix.** Replicas [remember how far the lost blocks reached](cursors.md#every-outage-is-a-possible-restore). For a restore that an earlier release has pruned, the era's number gives its date, and the backup is taken to have been at most half the retention old.

**Cost.** That guess is what is left of bug 2020.

**Test.** `TestAHeightFromLongAfterAPrunedRestoreIsAccepted` failed before.
