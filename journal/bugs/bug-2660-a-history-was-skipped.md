# Bug 2660: a watcher skipped a false history while its keeper was away

**Found by** the tester of the watchers' fixes, on real processes. That broke the argument of [bug 2002](bug-2002-a-won-lie-raised-no-alarm.md), that every watcher reports such a history.

**How it showed.** A false history had won. While a wiped watcher replayed the chain, the only replica with the old blocks was down for 6 s. The watcher ended with no alarm, and `deposit` signed.

**Cause.** The check of histories took an absent keeper for pruning, and jumped to the auditor's cursor for good.

**Fix.** It tries again, unless the auditor has given that epoch up too, or `trust_up_to` covers all that it would skip.

**Cost.** The checkpoint waits as long. A keeper that is gone for good must be taken off `replicas`, as for the auditor.

**Test.** `TestNoHistoryIsSkippedWhileItsKeeperIsAway` failed before. The tester's case now raises the alarm.

## Bug 2665: the jump went too far

A developer found it by reading. On a pruned chain a new watcher jumped past the confirmed epochs after the recorded state too, though it had their start and their blocks. It now jumps no further than the session's start, and holds that state until it gets there.
`TestANewWatcherOfAPrunedChainHashesTheEpochsAfterTheRecordedState` failed before. It was not played on real processes.
