# Bug 790: a payout outbid itself

**Seen.** Two machines paid 1,500 rows on a chain whose inbox took 80 messages an epoch. Nobody else was bidding, and they tipped about $1,330.

**Cause.** A payout raised its tip when no row had got in for three blocks, to the going rate, doubled each time. But no tip buys room in a full inbox, and the rate outbids whatever waits, which was the payout itself.
With one machine the tips went 0, 1, 4, 20 and 100 cents.

**Fix.** Both clients now match the best bid that waits, and do not beat it. Matching one's own bid changes nothing, so the same run tips at most a cent a row.
The price is that a payout queues behind an equal bid. It also stalls if higher bids fill every block and leave none of their own waiting.

**Tests.** `TestAPayoutMatchesOthersBidsAndNeverOutbidsItsOwn` failed before. `TestEachRowIsPaidOnceWhileReplicasAreKilled` is the run that showed it, and now checks the tips. No test covers the TypeScript client's raising.
