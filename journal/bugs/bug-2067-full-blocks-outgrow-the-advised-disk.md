# Bug 2067: full blocks outgrew the advised disk

**Found by** the owner's review, as row H2 of the known limits.

**How it showed.** Thirty days of the dearest full blocks take 95 TB, and the runbook advises 4. Once the disks were full, withdrawals were refused until those blocks were pruned.

**Cause.** Blocks grew to 49,152 moves, and nothing limited the bytes that users may add within the retention.

**Fix.** The leader [rations users' moves](../rationing-the-disks.md) once the room that is left would not last otherwise. That is policy, so it covers stored chains. Nothing is pruned early.

**Cost.** While the disks are tight, users who have used up their bursts get 256 free withdrawals and 128 other moves in a block, or 30 others on an hourly chain. So an attacker can raise the price of a paid place far more cheaply.
The size that a replica asks for rose from 3,260 to 3,839 GB, and on an hourly chain from 510 to 860.

**Tests.** `TestTheAdvisedDiskHoldsFullBlocksForTheDefaultRetention` compared two formulas. It now plays three retentions of full blocks against the guard, and fails without the ration. The pool's part is in `pool/ration_test.go`.
On real processes, with 330 MB to spare on each disk, one key had users refused in 20 s. Now it gets 128 moves a block, also across a restart of the leader, and after 90 s a free and a paid withdrawal were saved. With only 60 MB to spare, users are refused within seconds as before.

**What is still open.** Since [bug 2483](bug-2483-an-empty-disk-was-rationed.md) the ration keeps room for three days of the longest games, and not for thirty. Liars who go on for longer, on disks that users have filled, get withdrawals refused.
[No rule avoids that](../rationing-the-disks.md#when-it-begins) and keeps the steady rate. `TestTheAdvisedDiskHoldsFullBlocksBesideAllTheLongestGames` is marked for it.

**Larger disks had the same fault,** since they kept the same 902 GB. Now users first get as much as a rationed retention with all the games needs, and what lies beyond that is kept, up to as much again.
The advised disk behaves as before, and one of twice that size holds everything. Its users are rationed after about 4,300 GB in place of 7,200. `TestTwiceTheAdvisedDiskHoldsFullBlocksBesideAllTheLongestGames` failed before. No real disk of that size was tried.
