# Bug 5034: with a slow signer, a payout signed for ever and paid nothing

**Found by** a model's test on real processes.

**How it showed.** With a signer that took 1 s, a file of 180 rows had 571 signatures in 579 s. No row was saved, and nothing was said.

**Cause.** A batch of up to 256 rows was dated by one status, and sent only when all were signed. An order lasts 172 s on the default chain, so all had expired, and were signed again in the same way. The command took signing for progress. TypeScript did the same.

**Fix.** Both clients send what they have signed after an eighth of an order's lifetime, and date the rest afresh. They stop, and say that the signer is too slow, once rows have expired twice in a row after signing that took over half of it.
Once is not enough, since the first signature may wait for a PIN. TypeScript asks for up to 32 signatures at once, and goes down to one if they take that long.

We first thought of sending every three blocks. A batch waits a block for its answer, so a lone one would have idled for a quarter of its time, and not for a tenth.

**Tests.** `TestASlowSignersRowsAreSentInTimeOrThePayoutSaysWhy` in client, and "sends a slow signer's rows in time" in sdk/test/payout.test.js. Both use a simulated clock.

**Cost.** Nothing for a signer that makes 256 signatures in 21 s. A slower one waits a block after each part.
