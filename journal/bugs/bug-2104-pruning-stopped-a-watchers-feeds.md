# Bug 2104: pruning stopped a watcher's feeds

**Found by** the testers of the core and of the record, with `feed-after-pruning.sh` and `verdict-after-pruning.sh`.

**How it showed.** Once the replicas of an application's chain had pruned half its epochs, a restarted watcher answered every feed with "it is busy". With any guest it said the same of a pruned epoch's verdict, for good.

**The cause.** To find a block's epoch it searched from epoch 1, and took every error for a passing one.

**The fix.** It reads the epoch of the feed's oldest block from that block, once for each floor, and searches from there. Taking a pruned answer for "older" was not chosen, since each such answer takes a block time or more.
If every replica has pruned an epoch whose end it has forgotten, a verdict is `not_found`, and a result too.

**What is left.** Its file may still hold that verdict, but only the epoch's end can show that the file is of the ledger's history.

**The test.** `TestPrunedEpochsStopNoFeedAndMakeNoWatcherBusy` failed before. Both scripts exit 0.
