# Bug 2217: a short budget blocked a repair

**Found by** the tester of edition 3, with `budget-blocks-repair.sh`. A stored chain had too short an absence budget, and a short escrow. No amendment could replace its guest. No release had this.

**Cause.** The fix of bug 2005 refused terms that kept the budget, and that of bug 2010 paused terms that changed it.

**Fix.** Terms that only replace the guest may keep a budget that is too short already. Signers are still warned.

**Cost.** None that the chain did not bear already.

**Test.** `TestABudgetThatIsTooShortAlreadyBlocksNoRepair`. The script exits 0.
