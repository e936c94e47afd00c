# Bug 44: parked calls slowed every block

**How it showed.** One account left 65,535 calls of the largest size in the pool, and sent one small call with a tip in each block. Building a block of that one move then took 200 ms, during which the game's clock stands. It cost him 2 cents a block.

**The cause.** The small call left no room for a large one, so none was ever taken or charged. But the leader tried each of them against the rules in every block.

**The fix.** The pool asks the draft for the largest call that still fits, and passes over larger ones without a try. Which calls a block takes is unchanged.

**The test.** `TestParkedCallsAreNotAllTriedInEveryBlock`: 201 ms and 524,378 allocations before, and 4 ms after.
The search that found this bug also left `TestTheBooksBalanceWhateverTheConstantsAndTheMoves`, which holds the real pool and rules to exact books under random constants.

**The first case,** rerun on real processes with 65,000 parked calls, built its blocks in 11 to 21 ms on average, where it had taken 190.

**What it cost.** A parked call that has become invalid is told so only when there is room for it, or when it expires.

**The attack on the fix.** It was only read. `LargestCall` has every condition on which the rules call a call busy, so no call that is tried can be parked. Nothing was found.
