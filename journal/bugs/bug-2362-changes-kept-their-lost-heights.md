# Bug 2362: after a restore, a watcher's feed left out an application's payment

**Found by** the tester of the record, with `feed-keeps-lost-heights.py`.

**How it showed.** A call paid $70 in a block that a restore lost, and was sent again while a watcher was down. That watcher listed the payment at the lost height, so a feed from a later cursor never gave it.

**Cause.** A file of changes was tied only to its epoch's end, which both histories reached.

**Fix.** The file also names its inbox's root, and the time of an account's last adjustment is held against the ledger's block. A file that fails either counts as lost, and its epoch is executed again.
Tying it to the closing block's hash would have had each page fetch up to 64 blocks, and would not have covered files that are stored already.
Verdicts that waited for the disk had the same slip: newer ones with the same end were dropped as written.

**Cost.** One more call for each epoch in which an account has an adjustment. On a pruned chain such an epoch cannot be executed again, so that watcher's feed ends with `data_loss`.

**Test.** `TestGivesNoUndoneChangeThoughBothHistoriesReachOneState` fails without either check. The script now exits 0.
