# Bug 579: a watcher's call waits for two questions, and has time for one

[The outside check](../outside-checks.md) of `fe19b35` found it, with seed 223, and it broke P66.

**How it shows.** The replicas were 200 ms apart by round trip. A provider whose disk hung answered none of 8 calls for a balance, though it was ready and current.
The disk was not the cause: the watcher and the providers with sound disks failed 71 to 81% of those calls. No answer was false.

**The cause,** from the record and the code. A watcher asks the ledger one question at a time, and a call needs one that began after it did. So a call may wait for two, and each took 0.6 to 0.8 s.
It is given two block times, and at least 1 s. With the reference's blocks that is 4 s, which would have been enough.

**The fix.** Questions overlap, at most one in 25 ms, and a counter orders them, so a call waits for one. A longer patience was the other way, and would only have moved the distance at which calls fail.

**The test.** `TestACallThatComesDuringAQuestionToADistantLedgerIsAnswered` failed before.
