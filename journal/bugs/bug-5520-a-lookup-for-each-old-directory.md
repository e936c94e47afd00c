# Bug 5520: a payout looked up all its rows once for each directory that another key had used

**Found by** a model's test, on real processes, of [the fix of 5440](bug-5440-a-noted-key-was-not-asked-about.md), which caused it. No release had it.

**How it showed.** One key ran each job in a folder of its own, which was then deleted. After 40 such jobs, another key's payout of 10,000 rows took 32 s to reach its first signature. It had taken 2.5 s. Notes never expire, so that grew with every job.

**Cause.** A key has a note for each directory, and the ledger was asked about every row for each note.

**Fix.** It is asked about every row once for each key. A further note adds only the rows that its directory has a try or an order for, and one whose directory has gone is passed over. The same run then took 2.9 s.

**Test.** `TestTheLedgerIsAskedOnceAboutAKeyThatHasUsedManyDirectories`, in internal/ui/wallet.

**Cost.** Each directory that still exists is read as before, with one more look at the disk for each row.
