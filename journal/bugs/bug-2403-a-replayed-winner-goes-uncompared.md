# Bug 2403: now and then a replayed epoch's winner went uncompared

**Found by** CI: `TestAWatcherNoticesThatAnEpochWhichItCheckedHasAnotherWinner` once got no alarm. With `-cpu 1,8,32` on busy cores, 198 of 295 runs got none.

**Cause.** A session asks the check of histories to go back to its start. That request was dropped unless the check's goroutine had already begun.
A real session first calls the ledger, so it seldom wins that race. Two slips beside it need less luck:

- If the ledger failed a look-up of the winners, it was asked again only at the next epoch, which a quiet chain never has.
- The checkpoint did not wait for a request that the check had yet to take. A kill then left no state from which to hash the replayed epochs.

**Fix.** The request is now part of the check's published state. So it is always kept, wakes the check, and holds back the checkpoint. A failed look-up is tried again after a block. It costs nothing.

**Wrong guess.** We had blamed a request that came after the check last woke. But each session also moves the audit, which woke it.

**Tests.** `TestAnotherWinnerIsNoticedThoughTheSessionBeginsBeforeTheCheck`, `TestAnotherWinnerIsNoticedThoughTheLedgerFailsAtFirst` and `TestNoCheckpointPassesHistoriesThatAreToBeCheckedAgain` failed before.

We then put random pauses around each use of `wait.Latest`, and 2 of 183 runs still got no alarm. The tests' watcher could write its checkpoint before the check had begun, which `open` prevents in a real one. With that mended, all of 976 passed.
`TestAProviderGoesOnFromASpareAndKeepsTheVerdictsThatARestoreLeft` once failed on crowded cores. That is not traced: it passed 2,140 runs with those pauses, and over 1,000 without.

The same run of CI showed a race in a test, which is mended: it replaced a mock's keys while its old connections still read them.
