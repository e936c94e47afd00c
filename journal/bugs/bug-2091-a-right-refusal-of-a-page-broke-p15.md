# Bug 2091: a right refusal of a page broke P15

**Found by** the tester of the record, who looked for the cause of seed 1801's failure. That run's record is gone, so this may not have been it.

**Seen.** The outside check sends page 0 of a paid epoch as the next epoch's. If that has no withdrawal, the ledger answers `malformed`, and no money moves. The rule failed that in 8 tries of 8.

**Cause.** The record did not say which epoch the page named. The judge guessed the oldest unpaid one, but an epoch of transfers is paid as it is confirmed.
The guess also excused `malformed` for an epoch that has a page 0, whenever a later one had none.

**Fix.** The record names the epoch. `malformed` passes only if that epoch has no withdrawal, is confirmed, and follows one that is paid.

**Cost.** The judge cannot read an older record that has such a refusal.

**Tests.** `TestAForgedPageIsJudgedByTheEpochThatItNames` failed before, in both directions. `p15-trace.py` calls the old rule by its name, and passes no epoch. A copy that calls the new one passed 4 of 4 on real processes, and so did its control.
