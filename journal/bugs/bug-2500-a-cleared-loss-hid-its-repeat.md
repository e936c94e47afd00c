# Bug 2500: a cleared alarm hid the same loss after a restore

**Found by** a developer, who followed a tester's lead on real processes.

**How it showed.** A guest lost a deposit of $66.66. The operator restored a backup and cleared the alarm. The deposit was sent again and lost again, with no alarm.

**Cause.** `reported-deposits` knew a loss by its epoch, message and amount. A quiet chain repeats all three after a restore.

**Fix.** Each line now ends with a block by which the loss had happened, as `last-false-claim` does. Each session first forgets the lines whose blocks the ledger has lost.
A line that an earlier release wrote names no block, and stays.

**Cost.** One look-up at each session's start, on a chain that has ever had such an alarm. A cleared alarm can come back once if its epoch is executed again, after a restore to between the loss and its report, a look-up that nobody answers, or a return to an earlier release.

**Test.** `TestALossThatIsMadeAgainAfterARestoreRaisesTheAlarmAgain` fails without the fix. On real processes the second loss now raises the alarm, and a plain restart does not.
