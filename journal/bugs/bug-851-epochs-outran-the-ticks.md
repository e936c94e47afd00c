# Bug 851: epochs outran the ticks, and then none could close

**Seen.** In a test of a pipelined chain with a window of 25, ticks stopped for a while and the seats went on agreeing. When ticks came back, no epoch closed for 25 of them, where the bound allows 3.
If the next target had been named by its load, one epoch closed, and the next waited for another 25.

**Cause.** Two clocks. At most 2 x `record_epochs` epochs may be unrecorded, and agreements use those up by blocks. But a record waits until the previous state has been kept for a window of ticks.
`Validate` sized the count as if every block were a tick. At the reference constants it takes a flood that stops the clock for about half an hour and lets endorsements through.
A withdrawal that is saved after that flood could then wait for 300 ticks, and then for a window and 222 more: over 820 blocks, where 700 are promised. Those figures are derived.

| option | against it |
|---|---|
| record at the limit, though the previous state is still kept | it cuts off a download that the budgets allow to be slow |
| ignore the limit while a state is kept | the epochs in memory, and the work of each block, are then bounded only by the guard |
| no agreement in a block that is no tick | every flood then stops quick payment at once |
| **space the last closes by ticks** | a flood stops quick payment 22 epochs sooner |

**Fix.** The last `SpacedCloses` closes before the limit are `pipeline_ticks` apart, which the bound allows for. At the reference constants those 22 last for 660 ticks, so they outlast two kept states.
The spacing now counts every tick. While an epoch is pending that is no change, since every tick is then counted.

**Test.** `TestEpochsThatPassWithoutTicksCannotHoldUpLaterCloses` failed before, in both cases.
