# Bug 2103: a shorter window stopped all closes

**Found by** the tester of the core, with `shorter-window.sh`. After the window fell from 1,000 to 40, a withdrawal took 629 blocks against a promise of 110.

**Cause.** The record at the switch held up the next for the old window, while `record_epochs` had been checked against the new one.

**Fix.** In edition 3 that record waits for the window in force, since no game of the old terms is left. `propose` raises the edition whenever it shortens the window of a chain with `record_epochs`.

**What is left.** A shorter window that an earlier release has announced still stalls once.

**Test.** `TestAfterTheWindowIsShortenedNoRecordWaitsForTheOldOne`. The script now exits 0.
