# Bug 2600: followers that restart in turn stop the clock

**Fixed in edition 5** by [recalls](../recalls.md). The rest tells how it stands in older editions.

**Found by** the tester of the core, with `one-at-a-time-stops-the-clock.py restart`. The fix of [bug 2014](bug-2014-a-round-before-the-seats-can-call.md) made it.

**How it showed.** One seat was silent, and every 2 s the next follower was killed and started. Of 63 blocks 3 were ticks, and a withdrawal missed its bound. At 3.3 s apart half were lost. At 4.5 s none was. Restarts that waited for `safe-to-stop` lost ticks too, until [bug 2703](bug-2703-safe-to-stop-agreed-too-soon.md) was fixed.

**Cause.** For 6 s after its first head, a replica counts a round only if every seat was heard. So three were always down or waiting.

**Why not every block can be a tick.** A seat is promised its turn if it has sound paths to any three replicas. Let those be the three that started last, all within 5 s.
A validator's call to a machine that is down can take 4 s to fail, and is repeated 1 s later. So it may run, and have reached none of the five. They then see just what they see if nobody plays that seat.
A rule that ticks in the one case ticks in the other, and can do so in block after block. A late withdrawal can still be paid, and a stolen one cannot, so bug 2014's fix stays.

| option | verdict |
|---|---|
| Count the 6 s from the process's start | Built, and played once: 2 ticks in 63 blocks. |
| Wait only for seats that the other replicas hear | The two that have run for longest may be the seat's two bad paths. |
| Do not wait if the machine stayed up, since its kernel refused the calls at once | A guess. A firewall, a proxy or a new container drops them. |
| Have validators begin a call every second, beside those that hang, and wait about 2 s | Not built. A silent seat does not tell its release, so this needs an edition that older validators cannot play. Quicker restarts would still stop the clock. |

**A tester's objection.** That argument does not show that the clock must stop. If each replica's sound round since the last tick were kept, a majority of those would still meet any three sound paths. That was modelled and [built](../gathered-rounds.patch). It is unsafe, and it did not help.

- **It brings bug 2014 back.** Three followers have just restarted, and the seat has yet to dial them. A censor holds its paths to the leader and the fourth follower, and changes paths as they restart. He never holds more than two, yet any two calls give a majority that never heard the seat. This was not played on real processes.
- **The model agrees.** With such a censor and one term, `worklist.pml` holds for today's rule in 4.3 million states, and fails with `GATHER`. Two other searches with `GATHER`, for fixed paths and for claims, ran out of time.
- **So does the code.** With the patch, 7 of 8 blocks tick wrongly in `TestRoundsOnDifferentCallsMakeNoMajority`.

These are single runs on real processes, with five clusters on two cores.

| fault | today | with the patch |
|---|---|---|
| restarts about 1.3 s apart | 3 ticks in 63 blocks | 4 |
| restarts about 3.2 s apart | paid by block 27 | by block 37 |
| cuts in turn ([bug 2601](bug-2601-cuts-in-turn-stop-the-clock.md)) | 3 to 6 ticks, in earlier runs | 5 |

**Test.** `TestFollowersThatRestartInTurnCostNoTick`, which plays both editions. Its control restarts one follower as often, and loses no tick.
