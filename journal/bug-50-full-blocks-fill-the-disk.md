# Bug 50: hostile full blocks fill the runbook's disk (open)

**How it showed.** By arithmetic. The runbook asks for 600 GB and keeps 30 days. A replica with a full disk stops, and all five fill together.

**The cause.** The retention is counted in blocks, and nothing limits their bytes. A withdrawal with four quotes pays the same cent as the smallest move.

**The test.** `TestTheRunbooksDiskHoldsARetentionOfHostileBlocks` is marked as expected to fail. It reads both figures from the runbook. The real pool and rules build one block of 1,165 such withdrawals,
which is an epoch's share, and 883 payments. Thirty days of those take 1,469 GB without their index. So the disk would be full within 13 days, for $20.48 a block, or about $11 million at most.
That is one block multiplied. No disk was filled, and we did not search for the dearest block to store.

**Why it is open.** No fix was tried. Pruning by bytes would break the retention that clients rely on, and a fee by size changes the rules. `DiskFilling` gives days of warning, which is not a fix.
