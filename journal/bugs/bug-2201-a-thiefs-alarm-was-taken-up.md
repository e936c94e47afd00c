# Bug 2201: the true replicas took up a thief's false alarm

**Found by** `TestNoHeadsOfAnOldKeyCostMoreThanOneRebuild`, seed 7, under the race detector. The fix of bug 2172 made it, and no release had it.

**How it showed.** After the thief of an old key was found out, the validator stayed unready, with an alarm for an epoch that was confirmed truly. It shows only if the validator finishes the thief's epoch before his next head, which the seed does not fix.

**Cause.** He had given false inputs with the true end. Evidence holds only the ends, so the true replicas seemed to confirm it.

**Fix.** Evidence that rests on one replaced key is void again. Only that of several waits for their heirs. The test that bug 2172's fix had changed is as it was.
Storing the inputs with the evidence would also defeat a thief with two keys, but changes the alarm's file.

**Cost.** A validator that has heard only one replica since its alarm loses that alarm with that replica's key, until it has checked the epoch again.

**Test.** `TestTheTrueEndDoesNotConfirmAnAlarmThatOneOldKeyRaised`.
