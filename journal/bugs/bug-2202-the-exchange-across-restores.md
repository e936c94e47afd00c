# Bug 2202: the example exchange lost a settled credit, and gave back a paid withdrawal

**Found by** the tester of the fixes of bugs 2020 and 2027, with `settled-credit-lost.py` and `second-restore-refunds-paid.py`. Those fixes made both, and no release had them.

**How it showed.** A restore to a block between Bob's deposit and its settling took his $500 back for good. After two restores, the second of which brought Ann's payment back, she withdrew the same $100 again.

**Cause.** In both, undoing something threw away what was needed to do it again. A gap's credit was booked at its last block, but the feed went on from within the gap. An order that was given back was forgotten.

**Fix.** The books keep where each gap began, and the feed goes back there. They also keep each order that was given back, and look it up after every restore.

The same tester found that undoing stuck for good on a credit that the ledger had pruned (`rewind-stuck-on-pruned-credit.py`). Such a credit now stands (`TestAPrunedCreditStandsAfterARestore`).

**Cost.** The books grow by an entry for each.

**Tests.** `TestAGapIsSettledAgainIfARestoreUndoesItsSettling` and `TestAPaymentThatASecondRestoreBringsBackIsDebitedAgain`.
