# Bugs 5491 and 5492: the witnesses can vouch for images that have lost a rekey (open)

**Found by** a model's reading of [what the model leaves out](../witnesses.md#what-the-model-leaves-out).

In both, a seat replaces its stolen playing key, and all replicas are then put back to images from before that. The witnesses end the wait at once, so the owner has no time to repeat the rekey. The thief votes with the other seats, and a lie is settled.

| bug | what else it takes | the cause | the fix to try |
|---|---|---|---|
| 5491 | The witnesses were down from the time of the images until the restore. The owner's command does fail then. | Their heads are all in the images' history, so they see no conflict. | Let a `resume` need a witnessed block from shortly before the outage, or else serve the wait. |
| 5492 | Of three witnesses, one missed the rekey, one is put back with the replicas, and the third is down. | Two quorums may share just one witness, and a witness cannot tell that its disk is old. | Have a witness start as empty unless a counter outside its image shows that its disk is current. |

**The marked tests** are `TestTheOwnerOfALostRekeyThatNoWitnessSawHasAWaitToRepeatIt` and `TestOneRestoredWitnessGivesAThiefWithAReplacedKeyNothing`. They run whole replicas and witnesses on a simulated clock.
The same thief gets nothing in `TestOldImagesWithNoFlagGiveAThiefWithAReplacedKeyNothing`.

By reading, a thief may also be quicker than the witnesses after images with memory whose clocks go back. No test shows that, since the simulation cannot image memory.
