# Bug 5022: a payout that had lost its link erased the ids that another run had written

**Found by** a model's test on real processes.

**How it showed.** One run hung as it sent. A second paid, and wrote the ids. The first then timed out, and wrote `unknown` over them, so another key paid the file again.

**Cause.** The results and the record were read once, at the start, and the results were replaced at the end.

**Fix.** A run [locks each, and reads it again](../one-record-of-payouts.md) just before it writes. Its word that the ledger lacks a row never replaces what another run has written since it asked.
A run that was killed as it wrote also lost the ids, for every other key. The new text now goes to a draft first, from which any key's run finishes the job.

**Tests.** `TestPayoutsAgainstAModelOfWhatWasPaid` and `TestAnyKeyFinishesAReportThatARunWasKilledIn`, in internal/ui/wallet.

**Cost.** The results are written twice. A run waits for one that is stopped while it writes, for at most `--timeout`.
