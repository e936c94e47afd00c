# Bug 2250: a lie that won again after a restore raised no alarm

**Found by** the tester of the validator, the watcher and the provider, with `same-lie-again.py`. The fix of bug 2079 had made it.

**How it showed.** A lie won, the chain was restored, and the alarm was cleared. The same lie won again while the watcher was stopped. On its return it said that its alarm had been cleared.

**The cause.** `last-false-claim` named an epoch and two ends, which can recur in another history.

**The fix.** The file also names the block at which the alarm was raised. The alarm counts as cleared only if the ledger still has that block. Deleting the file on seeing a restore was not chosen, since a stopped watcher sees none.

At first a pruned block, or an earlier release's file that names none, also counted as cleared. Neither shows that the lie is the old one, so both now raise the alarm again, at a newer block.

**The cost.** A cleared alarm comes back once in those two cases, if no replica gives the block in time, if a restore undoes that block and keeps the lie, or on going back to an earlier release.

**The test.** `TestALieThatWinsAgainAfterARestoreRaisesTheAlarmAgain` failed before. The script now exits 0.
