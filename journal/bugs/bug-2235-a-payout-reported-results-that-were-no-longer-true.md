# Bug 2235: a payout reported earlier results that were no longer true

**Found by** the tester of the commands' fixes. The fix of bug 2040 made it.

**How it showed.** A row that a restore had lost was `paid` once its height was pruned (`lost-row-stays-paid.sh`). A rejected row that had since been paid was `rejected` once it was forgotten, with the advice to pay it under a new name (`replaced-row-stays-rejected.sh`). A run on another chain, by a key with no account, reported a rehearsal's rows as paid (`paid-on-another-chain.sh`).

**Cause.** A run that learnt nothing of a row gave the earlier file's word as its own.

**Fix.** A forgotten row is always `forgotten`. In the file it keeps its id and height, and its `why` mentions the earlier result. What a run prints is only what it has learnt. A key with no account has its rows looked up before the run ends.
We did not compare eras instead, since a restore from images leaves the era as it was.

**What stays.** A run that cannot ask the ledger leaves each saved row's line in the file as it was, prints `unknown`, and exits 1.

**Test.** `TestAForgottenRowIsNotCalledRejectedOnAnEarlierRunsWord` and `TestAPayoutDoesNotReportAnotherKeysResults` failed before. So did `TestARerunThatLearnsNothingKeepsAPayoutsResults`, once it no longer demanded `paid` of a forgotten row.
