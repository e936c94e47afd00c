# Bug 2251: a validator reported a false history though nobody lied

**Found by** the tester of the validator, the watcher and the provider, with `false-history-alarm.py`. The fix of bug 2002 had made it.

**How it showed.** A validator was paused across a restore. Two lost transfers were sent again in the other order, so their epoch had another history and the same end. The validator raised a lasting alarm.

**The cause.** It took an equal end for equal inputs while it lacked the epoch's annal.

**The fix.** It notes each claim of its own that another has beaten, and raises the alarm once the annal shows the same start and inbox. The note is apart from the state, which may be dropped first.

A first version named the newest beaten epoch, and failed `TestALieThatWinsDuringAPauseRaisesTheAlarmWhateverFollowsIt`. It now fetches the annals back to the oldest, even past a record.

**The cost.** The alarm waits for those annals. If no replica keeps one, that history is never compared.

**The test.** `TestAnotherHistoryIsFalseOnlyIfItsInputsAreTheSame` failed before. The script now exits 0.
