# Bug 50: hostile full blocks filled the runbook's disk

**How it showed.** By arithmetic. The runbook asked for 600 GB and keeps 30 days. A replica with a full disk stops, and all five fill together.

**The cause.** The retention is counted in blocks, and nothing limits their bytes. A withdrawal with four quotes pays the same cent as the smallest move.

**The fix.** The rules do bound the bytes, so the size is now derived from them, in [`room.go`](../../internal/replica/archive/room.go). It encodes and indexes the dearest block, and adds the longest game to every epoch.
At the reference constants 30 days need 6,083 GB, and the runbook asks for 6,500. Each replica works out its own figure, warns at its start if its disk is smaller, and shows it to the alert `DiskTooSmall`.

**The tests.** `TestTheRunbooksDiskHoldsARetentionOfHostileBlocks` and `TestTheRunbookAsksForTheDiskThatTheConstantsNeed` both failed before.
`TestFullBlocksTakeNoMoreRoomThanIsAllowedForThem` stores twenty such blocks in an archive: each takes 3.0 MB, and is allowed 4.0. `TestAReplicaSaysOnceThatItsEmptyDiskIsTooSmall` and a case in `alerts_test.yml` cover the warnings.

**A wrong guess.** Our first figure was 1,469 GB. It left out the index and the game, and gave each block 1,165 withdrawals, which is an epoch's share. But an epoch that is nearly full closes early, so every block can hold 2,048.

**What it cost.** Eleven times the disk, which ordinary use leaves nearly empty.

**What was rejected.** Pruning by bytes would break the retention that clients rely on, and a fee by size changes the rules. A replica does not refuse to start on a small disk, since that would be the very outage that this is to prevent.

**What is not proved.** No disk of that size was filled. Half as much again for the index's compactions, and 20 GB for the log, the snapshots and the states, are allowances. Nothing is pruned while no epoch is recorded.

**The attack on the fix.** The sum was read against the encoding and the index. A block whose accounts all differ is allowed the same 4.0 MB as the sample, whose accounts are zero. Real replicas on a small disk gave the warning, and served. It held, but no disk was filled.
