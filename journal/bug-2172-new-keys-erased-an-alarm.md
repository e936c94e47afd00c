# Bug 2172: new keys for the replicas erased a validator's alarm

**Found by** the tester of the operator's tools, with `new-keys-clear-alarm.sh`.

**How it showed.** A lie had won. All five replicas got new keys while the validator was stopped. It started with no alarm, and emptied its file.

**The cause.** A thief of an old key can make up a confirmation, so evidence that rested on replaced keys alone was void. Nobody asked the new holders first.

**The fix.** Such evidence stands until they name that epoch's end, for which the validator fetches the annals. They then take it up or void it. Meanwhile it keeps out no other alarm, and stops no check.
Voiding it and checking the epoch again would leave no alarm for hours, or for good after pruning.

**The cost.** If that epoch is pruned, or over 4,096 before the recorded one, even a thief's false alarm stands until an operator clears it.

**The tests.** `TestATrueAlarmOutlastsNewKeysForEveryReplica` failed before. `TestAnOldKeyCannotPassALieOffAsOneThatWasCleared` had expected a true alarm to lapse for a while, and now expects it throughout. The script exits 0.
