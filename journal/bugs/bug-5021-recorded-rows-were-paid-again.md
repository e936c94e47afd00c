# Bug 5021: `payout` paid rows again that its own record called paid

**Found by** a model's test on real processes.

**How it showed.** A second machine lost its link after it had looked up 4,096 of 4,200 paid rows. It recorded them as paid. Once the ledger had forgotten them, it paid all again, and exited 0.

**Cause.** Only the log of references guarded, and it was written only if every lookup had succeeded. The record of outcomes was written after any error, and an id in it switched off the guard of the results.

**Fix.** There is [one record](../one-record-of-payouts.md), in which every entry is a try. An outcome of release 727021fe that no log dates counts as a try at its own height, for `withdraw --reference` too.

**Tests.** `TestRowsThatWereFoundBeforeALinkWasLostAreNotPaidAgain`, `TestWhatEarlierReleasesStoredStillGuards` and `TestPayoutsAgainstAModelOfWhatWasPaid`, in internal/ui/wallet.

**Cost.** A new format of the record, which earlier releases do not read. A try takes about 140 bytes, and took 16.
