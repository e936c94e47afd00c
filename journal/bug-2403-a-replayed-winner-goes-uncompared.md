# Bug 2403: now and then a replayed epoch's winner goes uncompared

Open. CI found it: `TestAWatcherNoticesThatAnEpochWhichItCheckedHasAnotherWinner` once got no alarm. That outcome is marked.

The cause is not traced. Our guess is that `recheck` can be set after the check of histories has last woken.

The same run showed a race, which is mended: a test replaced a mock's keys while its old connections still read them.
