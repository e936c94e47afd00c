# Bug 1160: a watcher that had found a lie said that it was still checking

**How it showed.** `TestAWatcherChecksTheEpochsThatItMissedOnceTheirKeeperIsBack` failed once in `.ci/run`, and then once in 350 runs, in the very second at which the keeper came back.

**The cause.** A session reads the auditor's progress twice: for its alarm, and then for the view that it publishes. If the auditor found the lie in between, the view took its last phase for a check that was still going on.
The watcher was unready either way, so nothing was bought or vouched for. But it gave the wrong reason until the session next concluded.

**The fix.** `progress.doubt` returns the alarm once there is one. `TestAViewThatIsPublishedOnceTheAuditHasFoundALieSaysSo` forces that order. The first test is unchanged.
