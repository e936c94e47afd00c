# Bug 2203: once a restore is pruned, every bare cursor is refused

Open. The tester of bug 2020's fix found it, with `upgrade-of-restored-pruned-chain.py`. On a chain that `3fddd8af` had restored long before, the upgrade alone stopped the example exchange. Nothing is lost, and the refusal is loud.

**Cause.** How far the lost blocks reached is worked out from the last block before the restore. Once that is pruned, [any height may be a lost one](cursors.md).

Accepting them all would bring back bug 2020's silent skip, which is worse. The tester proposes to accept a block that is much younger than its era. That needs a bound on a backup's age, and was not tried.
`TestAHeightFromLongAfterAPrunedRestoreIsAccepted` shows it.
