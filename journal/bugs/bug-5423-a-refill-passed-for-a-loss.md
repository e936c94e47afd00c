# Bug 5423: with `keep_from`, a replaced replica gave up the blocks of open debts

**Who found it.** A model's test of the fix of [bug 5044](bug-5044-pruning-took-the-blocks-of-debts.md). That entry had admitted it for a rebuilt index, and wrongly counted on the other replicas.

**How it showed.** Each of the five was emptied in turn, after `safe-to-stop` had agreed. None kept the debts' blocks, and no feed ever had their payout.

**The cause.** `keep_from` may pass a debt's blocks if one of them is lost. A block that was yet to be fetched counted as lost.

**The fix.** The archive notes which blocks every peer was asked for in vain, and only those count.

**The test.** `TestABlockIsLostOnlyOnceEveryPeerHasLackedIt`.

**What it cost.** A lost block among those of a debt can be given up only while every peer answers.
