# Bug 5320: a payout that met a restore erased the ids of rows that had survived it

**Found by** a model's test on real processes.

**How it showed.** The ledger was restored while `payout --wait` waited. Rows that it still had became `unknown`, with no id, so another key paid them again.

**Cause.** The run reset every row as if the ledger had said that it lacked it, though it had not been asked.

**Fix.** The run asks about the rows again. One that gets no answer is `unknown`, and keeps its id. [The new record](../one-record-of-payouts.md) had kept the ids of earlier runs already, but not those that this run had sent.

**Test.** `TestARunThatMeetsARestoreKeepsTheIDsOfTheRowsThatSurvive`, in internal/ui/wallet.

**Cost.** One more lookup of the file, after a restore.
