# Bug 2172: new keys for the replicas erased a validator's alarm

**Found by** the tester of the operator's tools, with `new-keys-clear-alarm.sh`.

**How it showed.** A lie had won. All five replicas got new keys while the validator was stopped. It started with no alarm, and emptied its file.

**The cause.** A thief of an old key can make up a confirmation, so evidence that rested on replaced keys alone was void. Nobody asked the new holders first.

**The fix.** Such evidence, if [several keys gave it](bug-2201-a-thiefs-alarm-was-taken-up.md), stands until they name that epoch's end, for which the validator fetches the annals. They then take it up or void it. Meanwhile it keeps out no other alarm, and stops no check.
Voiding it and checking the epoch again would leave no alarm for hours, or for good after pruning.

**The cost.** If that epoch is pruned, or over 4,096 before the recorded one, even the false alarm of a thief with two keys stands until an operator clears it.

**The tests.** `TestATrueAlarmOutlastsNewKeysForEveryReplica` failed before. The script exits 0.
