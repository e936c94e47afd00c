# Bug 5055: a deposit passed an epoch's limit, or stopped all transfers there

**How it showed.** A model's reading found that the rules check a deposit which opens a purse as a transfer, so it passes the limit of 2^19. Any other deposit at that limit stopped the queue that it shared with transfers. A test showed both.

**The cause.** [A move's kind stood for its needs](../a-blocks-budget.md#queues).

**The fix.** Deposits have their own queue, and the leader takes none into an epoch that has its limit. The rules are frozen, so they still allow a block with such a deposit, but no leader builds one.

**The test.** `TestAnEpochsLastDepositHoldsUpOnlyDepositsAndEveryOneOfThose` failed before, with 524,289 deposits and no transfer.

**The cost.** One more queue, of at most 65,536 moves.
