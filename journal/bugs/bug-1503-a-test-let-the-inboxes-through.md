# Bug 1503: a test let the inboxes through

**Seen.** `TestADownloadMovesToTheNewRecordIfTheOldStateHasGone` failed 8 times in 26, on four crowded cores.

**Cause.** The test held back the old state's index, and with it whatever was asked for later. The validator asks for the inboxes at the same time. When those went first it had them all before the pruning, reached the new record in one block, and had no need to ask for it.

**Fix.** The test holds back the first epoch's inbox too. Its assertion and its seven blocks are unchanged.

**[Traced later](../replayed-on-trust.md).** In the runs that failed, a validator also logged that it took epoch 39 on the ledger's word, since epoch 1 was pruned.
