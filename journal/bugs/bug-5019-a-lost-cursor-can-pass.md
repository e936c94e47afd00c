# Bug 5019: a lost block's height or cursor can still pass (open)

**Found by** a model's reading of [what no record shows](../naming-a-history.md#what-no-record-shows).

**How it shows.** After a restore, a feed goes on from a block of a lost history. It skips the payments that this history has below that height, and its reader keeps those that were lost.

| case | the cause |
|---|---|
| The ledger is put back, and then forward to images from before its first outage. A reader gives a bare height. | Nothing on those disks shows the history between. A whole cursor is refused. |
| Images with memory lose under 10 s, and the block is then pruned. | No gate sees an outage, so the blocks are one run. Of a pruned block, only its run's first and last times are kept. |
| The clocks go back with the disks, and the block is then pruned. | A new run begins, but the lost block's time lies within it. |

**The fix to try.** Keep a few bytes of each block's hash for good, at about 126 MB a year. That cannot help a bare height, which names no history.

**The marked tests** run whole replicas on a simulated clock. `TestABareHeightOfAHistoryThatWasLeftByGoingForwardSkipsNoPayment` plays the first case with real images.
`TestALostCursorIsRefusedOnceItsBlockIsPrunedHoweverLittleTimeTheRestoreTook` has the other two. The simulation cannot image memory or turn a clock back, so it writes the archive that each would leave. The cursor is refused while its block is kept, and passes afterwards.
By reading, a receipt passes in the second case too. No test shows that.
