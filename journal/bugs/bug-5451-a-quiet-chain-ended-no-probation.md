# Bug 5451: on a quiet chain a probation never ended

**Found by** a model's reading of [bug 5200's fix](bug-5200-a-validator-that-was-too-slow-kept-coming-back.md), and then a model's test on real processes. No release had probation.

**How it showed.** The chain fell quiet at a record, and the only honest validator jumped to that. It was prompt, held the newest state and said `ready`, but gave no vote.
300 ticks later liars censored it for 54 ticks, of a budget of 90, and took half of the escrow.

**The cause.** A probation ends only once the validator has executed something, and there was nothing to execute. It also barred the vote for a fetched state that a quiet chain otherwise allows.

**The fix.** A validator on probation votes for the newest confirmed state, if it holds that.

**The test** is `TestAValidatorOnProbationVotesForTheNewestConfirmedState`.

**The cost.** A validator that is too slow can be awaited again if the chain falls quiet just at a record, as one that is stuck already could.
