# Bug 5200: a validator that could not keep up would have cost a window again and again

**Found by** a model's review of the first version of [the policy of awaited seats](../awaited-seats.md), on real processes. No release had it.

**How it showed.** One validator executed 100 messages a second while 170 were sent. After it was first passed over, users had waited over 60 blocks in 46 of 61 samples.

**The cause.** It gave up its replay, jumped to the newest record, executed one epoch, voted on that, and was awaited again. The ledger cannot tell that from a return after an outage.

**The fix.** The validator can. After such a jump it is on probation, and gives no vote on a confirmed epoch until it has caught up, or has lost no ground in a whole period. [The design](../awaited-seats.md#a-validator-that-cannot-keep-up) has the options.

**The tests.** `TestAValidatorThatCannotKeepUpIsPassedOverOnceAndIsAwaitedWhenItCan`, and three of the probation alone. On real processes it is now 0 of 67 samples.

**The cost.** A validator that was once too slow, and then stays a steady way behind, has no veto for one or two more windows. A restart ends the probation, so a slow one that is restarted costs another window.
