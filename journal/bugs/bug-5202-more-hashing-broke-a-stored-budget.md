# Bug 5202: counting the new hashing put a stored chain over its absence budget

**Found by** a model's comparison of what `kestrel init` gives before and after [bug 5002's fix](bug-5002-a-validator-that-stayed-behind-gave-no-vote.md). No release had it.

**How it showed.** With two or three replicas the absence budget became 181 ticks, where `727021fe` gives 180. A stored chain would have reported its defence of recovery as off, and refused amendments.

**The cause.** The fix hashed five more ends in every recovery, and the estimate counted their 0.2 s. `init` fits the budget to the tick.

**The fix.** A validator hashes those ends only if a vote could bring its seat back. A seat within its budgets has a token, so its recovery does no more work, and the estimate is as it was.

**The tests.** `TestAReplayHashesMoreEndsOnlyIfAVoteCouldBringItsSeatBack`, and the case of three replicas in `TestInitNeverCutsTheGraceInSilence`.

**The cost.** The validator goes by what heads say of its seat, which the leader does not sign. A thief of a replica's key who holds all its paths can so keep it from voting, as he can by dropping its packets.
