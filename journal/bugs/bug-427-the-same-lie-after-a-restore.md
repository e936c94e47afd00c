# Bug 427: a cleared alarm excused the same lie after a restore

**How it showed.** A tester who attacked the fix of [bug 390](bug-390-a-lie-took-the-seat-and-the-alarm.md) found it, on real processes. A lie won, the ledger was restored to before it, and the alarm was cleared. The same lie then won again, and raised no alarm.

**The cause.** The note of the validator's claim names the lie that has been reported, so that an operator can clear its alarm. Nothing took that back.

**The fix.** A head that shows the epoch in dispute takes it back.

**The test.** `TestAClearedAlarmDoesNotExcuseTheSameLieAfterARestore` failed before the fix. The tester's script passes with it.

**What it cost.** A stale head can make a validator raise a cleared alarm once more.
