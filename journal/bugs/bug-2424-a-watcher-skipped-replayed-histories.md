# Bug 2424: a watcher skipped the histories of epochs that a restore had played again

**Found by** the tester of the changes to seats, in the fix of [bug 2002](bug-2002-a-won-lie-raised-no-alarm.md).

**How it showed.** A watcher was paused while old disks were put back. A false history won an epoch whose number it had checked before, and it raised no alarm.

**The cause.** The check of histories noticed a restore only if it saw the audit's epoch fall below its own.

**The fix.** It is now told. It goes back to the state from which each session starts, and to any spare that the audit falls back on.

The tester of that fix showed that it was not enough. An epoch that was pending in the backup has the same end again, and may be recorded before the watcher is back.
So the watcher also keeps the last 1,024 true winners beside its checkpoint, and compares the 32 up to that state with the ledger's. An epoch that it has forgotten, or that lies further back behind equal ends, is not checked again.

**The cost.** After each start of a session, it hashes the unrecorded epochs again. That is at most one full history, on one core, and the checkpoint waits for it.

**The tests.** `TestAWatcherChecksTheHistoriesThatARestoreHasPlayedAgain` and `TestAWatcherNoticesThatAnEpochWhichItCheckedHasAnotherWinner` failed before.
