# Bug 2482: an hourly chain's ration broke the wait for a free withdrawal

**Found by** the tester of the replica's fixes, with `hourly-free-wait.py`. The fix of [bug 2067](bug-2067-full-blocks-outgrow-the-advised-disk.md) made it.

**How it showed.** After 15,000 accounts had withdrawn on tight disks, a free withdrawal waited 137 empty blocks. The protocol promises 15,000 / 256, or 59.

**Cause.** Those accounts put the free bucket in debt, and an hourly chain repaid only 30 a block.

**Fix.** The free ration is never less than the half of the reserve that the pool promises, which is 256.

**Cost.** An hourly chain needs 860 GB instead of 551, and the advice rose from 600 to 1,050. 600 still hold the longest games beside ordinary use.

**Test.** `TestNoRationSlowsFreeWithdrawalsBelowTheirPromise` failed before.
