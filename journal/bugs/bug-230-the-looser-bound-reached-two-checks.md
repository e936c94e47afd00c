# Bug 230: the looser bound of a chain with quick blocks reached a checker and a test

**Fixed.** It came with the fix of [bug 43](bug-43-copies-outlast-the-promise.md), after which such a chain states a far looser bound. The drills and the checks were to keep their limits.

**How it showed.** `tools/probe` judged each wait by the bound that the chain states. On a devnet it would have passed a wait of 700 blocks, where it used to allow 200. That was found by reading.

And `TestAnOverdueWithdrawalSaysSoAndWhy` waits until a withdrawal is overdue. Its chain's promise had grown from 120 blocks to 1,380, so it took 72 s of its two minutes. Blocks of 50 ms that took 87 on a busy machine would have failed it.

**The fix.** The probe does the drills' sum for itself, from the constants in the status, and allows the lower of that and the stated bound. The test's chain has 25 seats, with which it promises 120 blocks again.

**The test.** `TestAChainIsAllowedNoLongerAWaitForStatingOne` fails if the probe takes the chain's word. The probe also played a devnet for 80 withdrawals, and found nothing broken.

**What it cost.** Nothing. A record from before the probe kept those constants is still judged by its stated bound.

**What remains** is by design: users of a chain with quick blocks are told `overdue` that much later, and the alert on the wait comes as late.
