# Bug 2061: one epoch with many changes stopped every feed

**Found by** the tester who played the known limits, as row H4 of `known.py`.

**How it showed.** One call of a custom guest changed 3.3 million balances. Every account's feed then failed at that epoch with `data_loss`, for good.

**The cause.** To bound its memory, a watcher gave up all of an epoch's changes once there were over 3 × 2^20.

**The fix.** Past that number, the changes to an account by messages that do not name it are summed up, and listed as one adjustment at the epoch's end. Every watcher does the same, so their feeds still agree, and each adds up at the end of the epoch.
An epoch that an earlier release gave up is executed again, like one whose file is lost.

Dropping the bound would not do: an epoch has steps for hundreds of millions of changes. Summing from the first change would alter events that users have stored.

**The cost.** Such an epoch holds up to one more change for each account and two for each message, at 48 bytes each. Within it, an adjustment can be listed after the move that spends it. The files' format is the same.

**The test.** `TestAnEpochsChangesAddUpHoweverManyTheyAre` failed with `data_loss`. Row H4 exits 0. A first run, on crowded cores, got `unavailable` from a watcher that was still behind. The sorting of changes for their file was then made cheaper, and the row was run once more.
