# Bug 1841: a notice runs on while full disks refuse every withdrawal

**Found by** reading, and played on real processes by the tester who kept the record, as row M1. A notice ran out while every withdrawal was refused, and the new guest took a balance.

**Cause.** The rules know only of room in the inbox. [The disks' guard](../disks-that-fill.md) refuses moves before they reach the rules. It also took a disk that could not be measured for one with room.

| option | verdict |
|---|---|
| Refuse amendments while the disks are full | The council announces just before they are. |
| Take free withdrawals throughout a notice | Hostile accounts would use up the games' room. |
| A flag in the header, in a new edition | Our first design. It was wrong, since the council is the attacker and need not adopt it. |
| **[A hold](../holds.md) by the leader** | Chosen. |

**Fix.** The leader pauses the notice in each block at which its guard refuses free withdrawals. A disk that fails to say its size, or says 0, counts as full.

| what can refuse every withdrawal | the notice | test |
|---|---|---|
| a full inbox | stands, by the rules | `TestTheNoticeRunsOnlyWithTheWholeImageAndRoomToLeave` |
| full disks, the leader's among them or not | stands | `TestANoticeDoesNotRunWhileFullDisksRefuseEveryWithdrawal`, `TestTheGuardSaysWheneverItRefusesEveryWithdrawal` |
| disks that cannot be measured | stands | `TestADiskThatCannotBeMeasuredHasNoRoom` |
| the guest | runs. The ledger saves those withdrawals, and cannot tell their rejection from an overdraft. | |

Disks that are only short still take each account's free withdrawal, so the notice runs then. Row M1 now exits 0, with all 300 blocks left after 120 refusals.

**Cost.** Whoever fills the disks delays a good amendment too. Users are refused if a majority keeps its data on a file system with no size, such as ramfs.

**Tests that changed.** The marked test built its blocks with no leader, so a simulated cluster replaces it. `TestADiskThatCannotSayHasRoomForACompactionToo` asserted the wrong half, and now covers only a simulation's files in memory.
