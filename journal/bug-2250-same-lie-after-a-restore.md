# Bug 2250: a lie that won again after a restore raised no alarm

**Found by** the tester of the validator, the watcher and the provider, with `same-lie-again.py`. The fix of bug 2079 had made it.

**How it showed.** A lie won, the chain was restored, and the alarm was cleared. The same lie won again while the watcher was stopped. On its return it said that its alarm had been cleared.

**The cause.** `last-false-claim` named an epoch and two ends, which can recur in another history.

**The fix.** The file also names the block at which the alarm was raised. The alarm counts as cleared only if the ledger still has that block, or has pruned it. Deleting the file on seeing a restore was not chosen, since a stopped watcher sees none.

**What is left.** A file of an earlier release names no block, and a pruned block cannot be compared. In both cases the epoch and the ends decide, as before.

**The cost.** A cleared alarm comes back if no replica gives the block within 5 s, if a restore undoes that block and keeps the lie, or on going back to an earlier release.

**The test.** `TestALieThatWinsAgainAfterARestoreRaisesTheAlarmAgain` failed before. The script now exits 0.
