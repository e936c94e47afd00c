# Bug 57: a restart, or any replaced key, cleared a true alarm

**How it showed.** It was found by reading, and a test then showed it: after a lie had won, a restarted validator said `ready`.

**The cause.** The alarm was only in memory, and each retraction cleared it, since a thief might have raised it.

**The fix** (`validator/alarm.go`). The alarm is kept in a file, with the certificates of the replicas that were believed when it was raised. It is void only once all of those have been replaced,
and each replica that is believed meanwhile joins them. A head that denies the confirmation hides the alarm on the same terms. So a restore to before the lie clears it, and a thief's denial ends with his retraction.

**The tests.** `TestATrueAlarmOutlastsRestartsAndReplacedKeys`, `TestAnAlarmThatAnOldKeyRaisedDoesNotOutliveARestart` and `TestARestoreToBeforeALieClearsItsAlarm`.

**What it cost.** An operator clears the alarm by deleting the file. It is written as the validator's other files are, without waiting, so a disk that fails or a power cut just then can lose it. The log keeps it.
