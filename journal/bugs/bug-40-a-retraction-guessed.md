# Bug 40: a retraction kept false messages, and dropped true work

**How it showed.** One false message from a replaced key stayed in the open epoch's run, or on the disk, until the close, and cost a rebuild in mid-game. One empty head made a restarted validator delete
sound files. An honest change of key restarted the download of a state.

**The cause.** Messages were held to a root only at the close, so a retraction had to guess what to keep.

**The fix.** Nothing is guessed. A run holds all its messages to the root in each head. The first part that it downloads proves the root of those before it, so a false one is found before the rest is fetched.
It reads no more from the disk than a head has named. Each state, run and search is kept for as long as the newest head names its inputs, retraction or not.

**The tests.** `TestAnOldKeysMessagesAreForgottenWithItsHeads`, `TestAnOldKeysMessagesDoNotOutliveARestart`, `TestAnOldKeyDoesNotCostARestartedValidatorItsDisk` and `TestAnOldKeysReplacementDoesNotRestartADownload`.

**What it cost.** One more hash for each message, beside the execution.

**What failed.** In the trial, a false message in the open epoch discarded the history of the *closed* one, which was then never backed again. That would have lost the game.
`TestAFalseMessageOfTheOpenEpochDoesNotEndTheDefenceOfTheClosedOne` guards it.

**The attack on the fix.** It held. No epoch was executed twice in [the runs against bug 8](bug-08-blind-after-a-restore.md), but for the one that a restore undid. By reading, a history's file cannot pass for that of other inputs, since each record names them.
