# Bug 2423: an unstake of the whole stake was shown as 184 quadrillion dollars

**Found by** reading the fix of [bug 2080](bug-2080-a-holdout-keeps-a-bond-staked.md), and by the tester of the changes to seats.

**How it showed.** The wallet page, `kestrel feed` and its CSV gave that sum, and the replicas signed it in receipts. The explorer was right.

**The cause.** The amount 2^64 - 1 stands for all of the stake, and those read it as cents.

**The fix.** They give no sum for it, and the CSV has 0.00, as for any move that names none. The money shows when it returns. The TypeScript client also took that amount for money from which a tip could be paid, and now counts only the free stake.

**The tests.** `TestTheFeedGivesNoSumForAnUnstakeOfTheWholeStake`, `TestNoReplicaSignsASumForAnUnstakeOfTheWholeStake` and a test in `wallet.test.js` failed before.
