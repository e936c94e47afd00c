# Bug 850: high bits made an epoch late

**Seen.** The ledger of `1bacc1fe` and today's were given the same random moves on hourly chains. They differed in one thing: a claim, a split or a proof for epoch 2^36 + 1 was `late`, where it had been `early`.

**Cause.** The ledger read every such number as a game's id, with a serial in its high bits, even on a chain that has no serials.

**Harm.** None was found. Both are refusals, and neither port lets such a move reach that check.

**Fix.** Only a pipelined chain reads serials. The two ledgers now give the same answers in that run.

**Test.** `TestOnAnHourlyChainAnEpochWithHighBitsIsOnlyAFarEpoch` failed before.
