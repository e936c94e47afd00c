# Bug 2255: `trust_up_to` lapsed at each restart while the keeper was away

**Found by** the tester of the validator, the watcher and the provider, with `trust-up-to-lapses.py`. The fix of bug 2007 had made it.

**How it showed.** With the advised setting a provider bought, and executed each later epoch. After a record and a restart it asked for a higher one.

**The cause.** The audit's cursor stayed before the gap, so nothing on the disk told of the later epochs.

**The fix.** Once it has waited its usual time for the keeper, the audit skips to a start that is within `trust_up_to`.

**The cost.** That provider never executes the skipped epochs, even if the keeper returns. It lacks their verdicts, and the setting must stay. A record between the advice and the restart still calls for a higher number.

**The test.** `TestWhatAnOperatorVouchesForOutlastsARestartWhileTheKeeperIsAway` failed before. The script now exits 0.
