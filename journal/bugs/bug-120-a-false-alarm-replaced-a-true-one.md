# Bug 120: a replaced key cleared a true alarm, by raising a false one

**How it showed.** In a test, while attacking the fix of [bug 57](bug-57-an-alarm-was-cleared.md). A lie had won, and the validator was restarted. The holder of an old key was heard first. He denied the lie, and made up another.
Once the validator knew of the new key, it said `ready` and `agrees`, for good.

**The cause.** There was room for one piece of evidence, and any that was denied gave way to the next. So the thief's overwrote the true one, and was then void.

**The fix** (`validator/alarm.go`). The validator keeps a short list. A piece gives way only if all who gave it now deny it, so a thief can replace only his own.
The list is weighed before each head is acted on, so that his alarm is void before it can keep out a true one. Nothing is written until the old file has been read.

**The test.** `TestAnOldKeyCannotClearATrueAlarmByRaisingAFalseOne`, which failed before the fix.

**What it cost.** The file `alarm` may have several records. One from before reads as it did.

**The attack on the fix.** A second reader broke "nothing is written until the old file has been read": a read that was slow or failed counted as done. That is [bug 140](bug-140-a-slow-start-lost-the-alarm.md).
By reading, we found no way for one old key to push a true piece out of the list, and no order of writes that leaves the file stale.
