# Bug 5550: the rate fell below a steady tip

**How it showed.** In a model's test on real processes, one caller took each block's fuel for a tip of 5, and a large call waited with none. `call_unit` was 0 or 1 in half of the blocks, where 6 is right. No release had the bug.

**The cause.** The first fix of [bug 5531](bug-5531-a-small-call-held-the-rate-up.md) counted every bid at or below the rate as no tip. The rate is a cent above the tip that sets it, so that very tip was discounted.

**The fix.** Below the rate, only a bid of nothing is discounted, and only at a rate of one cent.

**The test.** `TestTheRateStaysAboveASteadyTipThatTakesTheFuel` failed before.
