# Bug 2441: withdrawals in a shortfall stopped a repair's notice

**Found by** the tester of the fixes to amendments, with `repair.py guard`. With `trace_bits` of 18, a few calls and 537 withdrawals of a cent stopped a notice at 196 of 250 blocks for good.

**Cause.** Nothing is recorded in a shortfall, so the guard only fills. So does an hourly chain's open epoch. A notice counts only blocks with room for a withdrawal.

| option | verdict |
|---|---|
| In edition 4, count a repair's notice without room | It leaves out stored chains. The open epoch can also be empty, with no room for the message that would close it, so it takes a second rule. |
| Ration the room over the notice | A thief can fill it before the repair is announced. |
| **The leader keeps the last place** | Chosen. It needs no edition, and that place also closes an empty epoch. |

**Fix.** While the escrow is short, the leader refuses a message that would leave no room for a withdrawal. It gives that place out only to an empty epoch whose notice has run out.

**Cost.** A shortfall takes one withdrawal fewer. A repair's notice can now run while no withdrawal is saved. None could be paid then, and no epoch of the new guest closes until all earlier ones are paid. Other notices still stand still, by [holds](../holds.md).

**Tests.** `TestWithdrawalsInAShortfallLeaveRoomForTheRepair` and `TestTheKeptPlaceClosesAnEmptyEpochForTheRepair`. The script exits 0.

**For a cent.** The tester of this fix, with `shortfall.py cent`, paid the one cent that the oldest unpaid epoch lacked. Until the next page was proved there was no shortfall, and a withdrawal took the kept place.
So the leader keeps it until the epoch that was open during the shortfall is recorded. A new leader takes a pending repair for a sign of one. While the escrow is not short, the answer is `busy`, and any notice stands still. `TestTheLastPlaceIsKeptWhileAnotherShortfallMayFollow` shows it.

**Before the shortfall is known.** A thief knows of it a window before the ledger does, and could use up the room meanwhile. So under a custom guest the leader now keeps the place at all times.
While the escrow is not short, a withdrawal that would take it waits in the pool, as if there were no room, and is no longer answered `busy`. Such a chain thus holds one withdrawal fewer.
When it is full, a hold stops the notice where the rules did, so in a rolling upgrade that pause [can be put off](bug-2212-a-hold-stopped-a-rolling-upgrade.md).
`TestAFloodBeforeAShortfallLeavesRoomForTheRepair` shows it. On real processes the notice stood at 20 of 20 blocks before, and ran out after.

**Open** if the room went under an earlier release, or under the built-in guest before the shortfall was known. `TestARepairsNoticeRunsThoughTheRoomWasGoneBeforeALeaderKeptAny` shows it.
No leader can mend that state. Every edition counts a notice only with room, only a record makes room, only a paid epoch is recorded, and a hold never shortens a notice.
Under the built-in guest, which makes no money, we do not keep the place at all times. A full epoch would then need a hold, which stops older watchers, on chains that need none today.
