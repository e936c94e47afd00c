# Bug 2203: once a restore is pruned, every bare cursor is refused

Closed by [naming the history](../naming-a-history.md).

The tester of bug 2020's fix found it, with `upgrade-of-restored-pruned-chain.py`. On a chain that `3fddd8af` had restored long before, the upgrade alone stopped the example exchange. Nothing is lost, and the refusal is loud.

**Cause.** How far the lost blocks reached is worked out from the last block before the restore. Once that is pruned, [any height may be a lost one](../cursors.md).

**Fix.** Replicas [remember how far the lost blocks reached](../cursors.md#every-outage-is-a-possible-restore).

A backup first lacked that record. It now holds what it and the replica know between them. `TestABackupKeepsTheRecordOfAPrunedRestore` failed before. On real processes, all five restored replicas refused their own newest height, and now take it.

**Open** where an earlier release pruned the restore, or made the backup. The chain's age would bound its lost heights, but neither the genesis nor the state has the time of its founding.
We guessed the backup's age there, and undid that, since it [accepted lost cursors](bug-2461-a-guess-accepted-a-lost-cursor.md). A chain that lost a minute and one that lost a year can have the same blocks and state.

**Tests.** `TestTheHeightsThatAnOutageLeftInDoubtOutlastItsBlocks` covers the record. `TestAHeightFromLongAfterAPrunedRestoreIsAccepted` is marked.
