# Bug 2005: a real chain could leave its validator no time to recover

**Found by** the design review. `init` and `amend propose` took `absence_budget=1` and `window=20` in silence, so a validator that was away for 40 s would lose.

**Cause.** Only a custom guest that was not timed had its recovery checked.

**Fix.** On any chain but a trial, `init`, `propose` and `announce` refuse a budget that the worst recovery outlasts, and `show` warns of it. If the chain may have had a custom guest, the sum allows for what that can leave in memory, since the built-in guest's first epoch still starts from there.
A node cannot refuse such terms, since one that stopped would let the lie win. `params.CheckBudget` has it report the defence `recovery` as off.

**A surprise.** The defaults failed the check on three replicas, which need 294 s against a budget of 240. `init` now lengthens the budget and the window, unless the budget was typed.
Our first version put the check beside the guest's trial, which would have linked the interpreter into the replica. So the trial moved to package `pace`.

**Cost.** A real chain of under four replicas has a longer window. A stored one reports the defence as off, and its next amendment must raise the budget.

**Test.** `TestARealChainKeepsTimeForAValidatorToRecover`, on real processes.

A validator reports the defence as off for the terms in force or announced, and plays on (`TestPlaysOnAndSaysSoIfItCouldNotRecoverWithinTheBudget`).
