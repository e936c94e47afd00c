# Bug 2106: a new leader wakes every dormant seat

**Found by** the tester of the core.

**How it showed.** With one dead seat, a restart of the leader took the next withdrawal from 2 blocks to 82.

**The cause.** A term's first block had no roll, and a seat that is not listed has its silence set to 0.

**The fix.** That block lists the seats that are silent already and that no recent report names, and is then no tick. So it leaves their silence as it was. This is the leader's own choice, and needs no edition.

We had feared for a seat that was heard only in reports that the new leader missed. But silence still grows only in ticks that the seat has really lost, which is all that safety needs. `proofs/seats` shows that, and refutes a first block that is a tick.
The old rule also woke the seats after a restore. The roll that tells of a restore or an outage does that.

**The cost.** One tick at a change of leader, if some seat is silent.

**The test.** `TestANewLeaderWakesNoDormantSeat` now plays five replicas, since the fault was the leader's and not a rule's. It failed before. The case also shows on real processes before the fix, and not after.
