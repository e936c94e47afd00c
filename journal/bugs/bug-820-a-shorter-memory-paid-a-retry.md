# Bug 820: a shorter memory let a retry pay again

**How it showed.** By reading. If most replicas lose their oldest blocks, or are given a shorter retention, `reference_blocks` shrinks. The command compared its file with that figure, but a signature that was already made was not bound by it.
`kestrel payout` compared its log only as it began, and with no margin. `SendOnce` made no comparison, and a program that had kept its first try had no way to say so.

**The fix.** A retry signs [its distance from the other tries](../conditions.md), and the replica holds that against the blocks that it has just searched.

**What no design can mend.** Take two chains that differ only in a block which no replica has any more, and in one of which that block paid the name. A machine with nothing stored sends the same bytes to both, and their replicas hold the same references.
So both pay, or both refuse. Refusing means refusing every new name until the lost blocks would have aged out, up to 30 days, which is what `keep_from` exists to end. Keeping each name in the ledger's state was [rejected](../references.md#where-the-name-is-kept) at 88 million a day.
A caller that knows when its payment was first due can set `retrySpan` from that.

**The tests** are `TestARetryIsRefusedOnceTheMemoryHasShrunkPastItsFirstTry` and `TestAPayoutIsNotPaidAgainThoughTheMemoryIsShorterThanItWasTold`. Each fails if the replica ignores the span.

**Still open,** for a machine that stored nothing. `TestANameIsNotPaidAgainOnceTheLedgerHasForgottenIt` is marked. A new client's retry gets the receipt of block 5 while that is kept, and is paid again once it is pruned.
A name that carried its date could be refused when it is older than the memory. That has not been tried.
