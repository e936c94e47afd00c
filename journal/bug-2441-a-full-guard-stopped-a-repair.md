# Bug 2441: withdrawals in a shortfall stopped a repair's notice

**Found by** the tester of the fixes to amendments, with `repair.py guard`. With `trace_bits` of 18, a few calls and 537 withdrawals of a cent stopped a notice at 196 of 250 blocks for good.

**Cause.** Nothing is recorded in a shortfall, so the guard only fills. So does an hourly chain's open epoch. A notice counts only blocks with room for a withdrawal.

| option | verdict |
|---|---|
| In edition 4, count a repair's notice without room | It leaves out stored chains. The open epoch can also be empty, with no room for the message that would close it, so it takes a second rule. |
| Ration the room over the notice | A thief can fill it before the repair is announced. |
| **The leader keeps the last place** | Chosen. It needs no edition, and that place also closes an empty epoch. |

**Fix.** While the escrow is short, the leader refuses a message that would leave no room for a withdrawal. It gives that place out only to an empty epoch whose notice has run out.

**Cost.** A shortfall takes one withdrawal fewer. A repair's notice can now run while no withdrawal is saved. None could be paid then, and no epoch of the new guest closes until all earlier ones are paid. Other notices still stand still, by [holds](holds.md).

**Tests.** `TestWithdrawalsInAShortfallLeaveRoomForTheRepair` and `TestTheKeptPlaceClosesAnEmptyEpochForTheRepair`. The script exits 0.

**Open** if the room was gone before the shortfall showed, or under an earlier release. The notice then waits until the shortfall is covered. `TestARepairsNoticeRunsThoughTheRoomWasGoneBeforeALeaderKeptAny` shows it.
Keeping the place at all times would let a notice run on a full chain that has no shortfall.
