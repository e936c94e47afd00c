# Bug 341: a cleared alarm excused the same false end in another epoch

This is a hole in the third fix of [bug 26](bug-26-a-false-state-without-an-alarm.md).

**How it showed.** In a test, a lie won epoch 1, and an operator cleared the alarm. While the validator was away, a liar won epoch 3 with that same end, which undid all that had happened since.
The validator's check found it, took it for the lie that had been cleared, and said `ready` and `agrees`.

**The cause.** It remembered only the false root, which a liar chooses.

**The fix.** It remembers a hash of the epoch, the true end and the false one. A watcher already compared all three.

**The test.** `TestAClearedLieDoesNotExcuseTheSameEndOfAnotherEpoch`, which failed before. It was not run on real processes.

**What it cost.** The field has the same size. A check may raise once more an alarm that was cleared under the earlier program.

**A limit, which is no bug.** If two lies win during one absence, the check reports the first. Once an operator has cleared that alarm, the check ends there, and only `trusted_epoch` shows that the later epochs were not checked.
It cannot go on, since the next epoch starts from the false state, which the validator cannot compute and the replicas no longer keep.
No promise is broken. The first two hold only while an honest validator is there, the alarm has said that they no longer do, and the status claims no check that was not made.
`TestSaysThatItHasNotCheckedTheEpochsAfterALieThatWasCleared` keeps that true, and the runbook says it.
