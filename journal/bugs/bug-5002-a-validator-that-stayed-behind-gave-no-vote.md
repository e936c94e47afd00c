# Bug 5002: a validator that had been passed over, and stayed a little behind, gave no vote

**Found by** a model's test on unchanged processes of `727021fe`.

**How it showed.** The validator returned from an outage, and caught up to about 20 ticks behind. In 250 ticks it gave no vote, and was then robbed.

**The cause.** It hashed no end of a confirmed epoch that the ledger did not need, so it had nothing to vote for before the next record.

**The fix.** While its seat has no token it hashes one replayed end in each tenth of a window, and keeps its vote on that.
It no longer votes for a state that it has only fetched, except on a quiet chain, since users would now wait for a stuck validator after each record. That leaves bug 5008.

**The tests.** `TestAValidatorThatStaysBehindIsAwaitedAgainBeforeTheNextRecord` and `TestAStateThatWasOnlyFetchedEarnsNoVoteOnABusyChain`.

**The cost** is [measured in the design](../awaited-seats.md#a-wiped-validators-return).
