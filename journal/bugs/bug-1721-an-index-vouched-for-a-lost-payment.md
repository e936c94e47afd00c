# Bug 1721: an index vouched for a payment that a restore had lost

**Seen.** Four disks were lost. The fifth lost its log and the end of its file of blocks, and kept its index. Just after `kestrel recover`, a retry of a lost payment was answered `duplicate`, in block 65. That block had been given up, so the payment was never made.

**Cause.** An index that has outlived its blocks is replaced only when the ledger stores another block at one of their heights. Until then a lookup found their moves.
`Move` and `Lookup` compared the result with the ledger's height. The search for a reference on the way in did not, and it needs only an open gate.

That lasts from the gate's opening to the first new block, which is when the clients that have been retrying get through. In one run the chain could not go on, since blocks after its last record were lost too, so nothing would have ended it.

**Fix.** If the intake finds a move in a block that its ledger has not reached, it waits for that height and looks again. It does so for ids too.

| option | why not |
|---|---|
| Replace such an index at the start | A torn block would cost a whole rebuilding. |
| Have the archive find no move above its height | We built this first. It turns a doubt into a denial, and `TestAnOperatorGivesUpABlockThatNoReplicaHasPruned` failed. |

**Test.** `tools/repro/index-outlives-its-blocks.sh` failed before, on real processes.
