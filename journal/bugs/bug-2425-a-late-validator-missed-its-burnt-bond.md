# Bug 2425: a validator that came back late missed the false history that had burnt its bond

**Found by** the tester of the changes to seats, in the fix of [bug 2002](bug-2002-a-won-lie-raised-no-alarm.md).

**How it showed.** The seat had a second bond. Restarted 270 epochs after its defeat, the validator was ready, with no alarm.

**The cause.** Heads name the winners of only the last 256 epochs, and only a validator with no seat asked for rulings.

**The fix.** It asks for the ruling on any noted claim that the heads may no longer cover. That costs one inquiry of each replica.

**What is left** belongs to bug 2002. A replica remembers 8,192 rulings, and after a restart only those of the epochs that the ledger still keeps. If none remembers, only watchers report the lie.

**The test.** The case "no head names the winner" of `TestARestartedValidatorReportsTheFalseHistoryThatBurntItsBond` failed before.
