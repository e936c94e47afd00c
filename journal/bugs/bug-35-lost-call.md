# Bug 35: one lost call silenced a watcher

**How it showed.** With one TCP flow dropped, a watcher gave no balance for 945 s, and said that it was ready. A caller who gave up early each time never left a paused replica.

**The cause.** A probe on another connection vouched for a call that had no end. And probing stopped whenever no call was waiting.

**The fix.** In both clients a try ends after 15 s, and the call is made again at the next replica, with twice as long. The other calls go on where they are. A replica that owes an answer is probed though the caller has given up,
and is left if it has answered nothing but probes for as long as a try lasts. Calls that are tried once end after 30 s.

**The test.** `TestAWatcherAnswersAgainAfterOneOfItsCallsIsLost`, `tools/repro/lost-flow.sh`, the tests in `client/lost_test.go`, and `sdk/test/promises.test.js`.

**What it cost.** A move that waits in a crowd is sent again after 15 s, 45 s and so on, and an answer that takes longer to arrive is asked for again.

**What failed.** A try of 30 s is as long as a command's timeout, so a command would never make its call again. Ending all of a replica's calls for one that is late would have a client with thousands send them all again.

**The attack on the fix.** With one flow dropped, a real watcher still said `ready`, and "unavailable" to a caller. It now puts its question to the ledger a second time when half of a caller's patience has gone, and keeps the first going.
In `lost-flow.sh` the first call is then answered, after 3 s. `TestOneLostQuestionFailsNoCallOfAWatcher` fails without that. It costs at most one more call in each block time, while answers are late. A feed's own lost call still takes 15 s.
