# Bug 2271: a payout called a paid row `unsent`

**Found by** the tester of bug 2235's fix, with `paid-row-called-unsent.sh`.

**How it showed.** A rerun could not read `KEY.orders`. It wrote `unsent` over a paid row that the ledger had forgotten, and erased its id.

**Cause.** A row was `unsent` as soon as the ledger lacked it, before the files had said whether it might be forgotten.

**Fix.** If the run fails between those two steps, such rows are `unknown`, and keep their earlier lines. That costs nothing.
The error still offers another `--orders-dir`, which knows of no forgotten payment, so it now says that too.

**Test.** `TestARunThatCannotReadItsOrdersCallsNoPaidRowUnsent`.
