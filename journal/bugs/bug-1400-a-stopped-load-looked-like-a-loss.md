# Bug 1400: a stopped load's record looked like lost moves

**Seen.** `kestrel load` was stopped while its observer was still fetching old blocks. `kestrel check` then reported `lost` and `wrong_read` for every answer beyond the last block that it had.

**Cause.** The checker took that block for the chain's end. The load knew better, and did not write it down. Even a load that ran to its end gave its observer only 10 s, and forgot the heights that users with their own connections had been told.

**Fix.** The load marks its record as unfinished at the start, so that a kill leaves the mark too, and clears it once it has every block that an answer names. Unless it is stopped, it waits for those while they keep coming.
In a marked record, answers beyond the end count as `unjudged`. The record then does not pass, and another load on it fetches the rest. All else is judged as before, and drills never set the mark.

**Tests.** `TestOnlyAnIncompleteRecordHasAnswersBeyondItsEndSetAside` has both verdicts on one record. `TestAStoppedLoadsRecordIsIncompleteUntilAnotherLoadFetchesTheRest` uses the commands.
