# Bug 1280: a worklist lost the new guest

A replica checks a seat's proof against the inputs in the leader's worklist. The list's encoding left out `EpochInputs.Install`, the root of the image that an epoch installs.
So a replica that had read the list from the wire judged the first frame of such an epoch as if nothing were installed. By the code, it would refuse the true proof there, and pass one made with the old guest.
The ledger has the right inputs, so no such proof could be saved. But the true one depended on reaching the leader itself, which a flood can prevent.

**How we knew.** By reading, while adding a field beside it. `scenarios/amend.toml` disputes exactly those leaves, and passed, with a leader that the validator can reach. We did not play it with the leader cut off.

**The fix** writes the field. `TestAListCarriesAllThatTheJudgeNeeds` fills every field of the inputs at random, so it also catches the next one that is forgotten. It failed before.
