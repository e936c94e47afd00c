# Bug 2703: `safe-to-stop` agreed before the last replica's rounds counted

**Found by** the tester of the ledger's fixes. It is the part of [bug 2600](bug-2600-restarts-in-turn-stop-the-clock.md) that we had denied.

**How it showed.** One seat was silent, and the runbook's loop was repeated, at 2.3 s a restart. Of 63 blocks 13 to 17 were ticks, and a withdrawal missed its bound.

**Cause.** A replica that still waited for the seats to call passed for sound.

**Fix.** It states that, as `awaits_seats`, and `safe-to-stop` waits it out. The tick rule is the same.
`cannot_tick` would have needed no new field. But that is excused if the replica to be stopped shares it, so a fresh start would have excused another's dead beacons.

**Cost.** A rolling restart takes up to 6 s more for each replica. An older command ignores the field.

**Test.** `TestRestartsThatWaitUntilItIsSafeToStopCostNoTick` failed before, with 2 of 6 ticks lost.
