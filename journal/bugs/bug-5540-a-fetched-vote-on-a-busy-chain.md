# Bug 5540: a validator on probation votes for a fetched state on a busy chain

**Open.** `TestAValidatorOnProbationGivesNoVoteForAFetchedStateOnABusyChain` is marked. It costs users time, and no money.

**How it showed.** A model's test on real processes had three honest seats under steady traffic: one prompt, one 30 blocks late, and one held to a few percent of a core.
The slow one skipped to a record, and voted for it with nothing executed. It was awaited again in 3 of 4 runs, and nothing was confirmed for 207 to 427 blocks.
The build from before [bug 5451's fix](bug-5451-a-quiet-chain-ended-no-probation.md) passed its one run. No control was run.

**The cause.** `voteOnConfirmed` takes a record that is the newest confirmed epoch as the sign of a quiet chain. Beside a late seat that held in 91 of 159 samples, with traffic flowing.

**Where to go on.** Allow that vote only while no epoch is pending and the open one is empty. This is untried, and needs an attack of its own: a stricter probation was a theft in bug 5451.
To undo that fix would bring the theft back, which is worse than this wait.
