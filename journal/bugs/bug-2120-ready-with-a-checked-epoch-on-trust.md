# Bug 2120: a watcher was ready, and named a checked epoch as trusted

**Found by** one failure of `TestAWatcherThatWasLongAwayIsReadyOnlyOnceItHasCheckedEveryEpoch`, on crowded cores. It did not recur in 25 runs, nor in 25 of the last release.

**The cause.** The audit checked the last missed epoch in one step, and joined the session in the next. Its progress is shown between steps, so for a moment the watcher was ready with `trusted_epoch` above 0.

**The fix.** One step does both. It costs nothing.

**The test.** `TestTheStepThatChecksTheLastEpochAlsoEndsTheTrust` failed before, every time.
