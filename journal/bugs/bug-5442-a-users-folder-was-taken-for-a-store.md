# Bug 5442: no output could be written in a folder named `invoices.issued`

**Found by** a model's test on real processes.

**How it showed.** `payout invoices.issued/2027/rows.csv` refused to write its results, and so paid nothing. A receipt in `purchase.orders` was refused too. Release 727021fe wrote both.

**Cause.** [The check of outputs](bug-5031-a-build-overwrote-a-key.md) took any directory with such a suffix for a key's store.

**Fix.** The suffix counts only beside a file with the rest of the name. Otherwise orders are known by their file `chain`, and an authority's record by its files' own names. So a record that `--issued` names is now guarded too.

**Test.** `TestAFolderIsNoStoreByItsNameAlone`, in cmd/kestrel.

**Cost.** A file under a new name can be put in a record whose key is elsewhere. It replaces nothing.
