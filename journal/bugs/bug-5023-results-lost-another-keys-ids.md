# Bug 5023: `payout` erased another key's ids when the user followed its advice

**Found by** a model's test on real processes.

**How it showed.** A new key was told to run the file without the rows that the old key had paid. That run erased their lines, and the next export paid them again.

**Cause.** The results were rewritten from the rows of this run's file alone. A model's reading found three more ways to lose an id: a row with a changed amount, a line that is malformed, and a header that lacks a column, as that of the first release lacks `tag`.

**Fix.** [Every line with an id stays](../one-record-of-payouts.md). Only the columns `reference`, `to` and `id` are needed, and an id in text that cannot be read stops the run.

**Tests.** `TestAReportKeepsTheIDOfARowThatIsChangedOrTakenOut`, `TestAReportWithAnIDThatCannotBeReadIsNotOverwritten` and `TestPayoutsAgainstAModelOfWhatWasPaid`, in internal/ui/wallet.

**Cost.** Results that are reused for other rows grow, by lines with an empty `row`.
