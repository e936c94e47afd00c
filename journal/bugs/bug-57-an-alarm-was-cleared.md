# Bug 57: a restart, or any replaced key, cleared a true alarm

**How it showed.** It was found by reading, and a test then showed it: after a lie had won, a restarted validator said `ready`.

**The cause.** The alarm was only in memory, and each retraction cleared it, since a thief might have raised it.

**The fix** (`validator/alarm.go`). The alarm is kept in a file, with the certificates of the replicas that were believed when it was raised. It is void only once all of those have been replaced,
and each replica that is believed meanwhile joins them. A head that denies the confirmation hides the alarm on the same terms. So a restore to before the lie clears it, and a thief's denial ends with his retraction.

**The tests.** `TestATrueAlarmOutlastsRestartsAndReplacedKeys`, `TestAnAlarmThatAnOldKeyRaisedDoesNotOutliveARestart` and `TestARestoreToBeforeALieClearsItsAlarm`.

**What it cost.** An operator clears the alarm by deleting the file.

**The attack on the fix.** A replaced key could still clear a true alarm, in two ways: [bug 120](bug-120-a-false-alarm-replaced-a-true-one.md) and [bug 121](bug-121-a-wiped-replica-vouched-for-a-thief.md).
The file was also lost to a power cut, to one failed write, and to a hung write of any other file. It is now synced and renamed into place, in a queue of its own, and tried again each second.
All three cases of `TestTheAlarmOutlastsFaultsOfTheDisk` failed before that. On a real process the syncs were traced.
A start at which the disk took over 2 s to give the file still went without the alarm, which is [bug 140](bug-140-a-slow-start-lost-the-alarm.md).
