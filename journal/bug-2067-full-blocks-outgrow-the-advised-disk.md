# Bug 2067: full blocks outgrow the advised disk

Open. It is row H2 of the known limits. Thirty days of the dearest full blocks take 95 TB, and the runbook advises 4. Once the disks are full, withdrawals are refused.

**Cause.** Blocks grew to 49,152 moves, and nothing limits the bytes that paid moves may add within the retention.

Pruning early would shorten how long a reference guards a payment, so the leader would have to ration paid moves' bytes. No fix was tried. A notice [no longer runs](bug-1841-a-notice-runs-on-full-disks.md) meanwhile.
`TestTheAdvisedDiskHoldsFullBlocksForTheDefaultRetention` shows the arithmetic.
