# Bug 5466: `slot` is a block behind when the inbox reopens

This is open. A model's property test shows it, and it has not been run on real processes.

**How it shows.** While the guard is full, more than a block of transfers wait with high tips, and `slot` is 1. Once a record makes room, they fill the slots.
A payment, a withdrawal or a sale that bid the rate is left out of that block. The next block's `slot` is right, and the clients bid again within three blocks.

**The cause.** `slot` follows only bids that were paid. The [random mixes](../a-blocks-budget.md#the-test) probe only while the inbox's room is unchanged, so they do not show it.

**What was weighed.** Counting the waiting bids brings back [bug 744](bug-744-unpaid-bids-set-everybodys-tip.md). Counting them only as the room opens would still let bids that are then voided raise every tip for eight blocks. Neither was built.

**The test.** `TestAMoveAtTheRateGetsIntoTheBlockInWhichTheGuardReopens` is marked.
