# Bug 5440: a second key paid again what a noted key had paid

**Found by** a model's test on real processes.

**How it showed.** A key paid a file, and was moved away with its orders. A new key took its name, ran the file with another `--out`, paid $100 again and exited 0. So it did if the first key had paid on another machine, or by `withdraw --reference`.

**Cause.** [The fix of 3015](bug-3015-a-second-key-without-the-results.md) asked the ledger only about the rows in the other key's record, if that key's directory existed. A row that the record lacked was taken for unpaid.

**Fix.** The ledger is asked about every row that is due, under each noted key. That key's orders with a `--reference` guard too, once the ledger has forgotten. The second look, which is for a run that has begun meanwhile, still goes by the record.
We could have checked that the directory is still that key's. That would have mended only the first of the three cases.

**Test.** `TestASecondKeyIsStoppedByAPaymentThatTheFirstKeysRecordLacks`, in internal/ui/wallet.

**Cost.** One more lookup of the unpaid rows for each other key. With 10,000 rows and five other keys, on three cores that also ran the chain, a run that ended at its first signature took 3.2, 3.7 and 5.6 s. It had taken 1.7, 1.9 and 2.9 s. `--ignore-key` saves that.
