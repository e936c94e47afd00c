# Bug 5530: a receipt from before the first new block vouched for lost ones

**How it showed.** In a model's test, old images were put back, with or without `--restored`. A user kept asking for a receipt, and got one before the first new block.
Against that one, `kestrel verify --roster` passed the receipt of a payment that the restore had lost. `727021fe` has the bug too. The command won this race after 3 of 7 restores, and a loop of calls after all 5.

**The cause.** A receipt takes its era and history from the last block. Reads are served once the new term's empty entry is committed, which is before any block. So the receipt had the images' last run, still open, and that covers every later block.

**The fix.** A replica answers `unavailable` while its term has counted an outage that its last block has not. The clients ask again, as they did during the outage.

| option | against |
|---|---|
| Close the last run in the statement | The new run's first block and time are not known yet, so it needs a new form of history. |
| Serve no read until the first block | Every call would wait, and only a receipt says anything of later blocks. |
| **Sign nothing until the first block** | Chosen. |

**The test.** `TestTheFirstReceiptAfterARestoreShowsThatLaterBlocksWereLost` failed before in both cases, three times of three.

**The cost.** After an outage of a majority, receipts come one block later than other answers. A ledger that comes back and can make no block signs none.
