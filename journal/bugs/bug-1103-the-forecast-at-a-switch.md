# Bug 1103: a withdrawal in the first epoch of new terms was told "seconds"

**What happened.** That epoch closes only once all before it are recorded, and a record waits until the state before the last has been kept for a window. The forecast knew nothing of that wait.
With a window of 60 it expected block 112 for a withdrawal that could not be paid before 167. By the code, it would then call it overdue and blame the validators. Its latest date began from the oldest pending epoch, and not the last.

**The fix.** The ledger says how many ticks the records still need. The latest date is the last old epoch's, plus two windows, plus the new terms' wait, and it never moves later.
`TestTheFirstEpochOfNewTermsKeepsItsForecast` switches a real ledger at many points between two records, and holds every forecast to within three blocks of the outcome.
