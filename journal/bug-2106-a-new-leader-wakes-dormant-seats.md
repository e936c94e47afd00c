# Bug 2106: a new leader wakes every dormant seat

Open. The tester of the core found it, with `leader-wakes-dormant.sh`. With one dead seat, a restart of the leader took the next withdrawal from 2 blocks to 82.

**Cause.** A term's first block has no roll, and a seat that is not listed has its silence set to 0.

That block could leave silence as it was. But a seat that was heard only in reports that the new leader missed would then stay dormant, so the model of agreements must be changed and checked first. No fix was tried.
`TestANewLeaderWakesNoDormantSeat` shows it.
