# Bug 845: a receipt outlived the restore that undid it

**Seen.** A payment got its receipt, and a recovery from a backup lost it. `kestrel verify lost.json --roster recent.json` still said that it was paid, though the recent receipt showed the new era. The manual left the comparison to the reader.

**Fix.** With `--roster`, a receipt of an earlier era fails. If its payment survived, a new one can be had. Programs that call `receipt.Verify` or `verifyReceipt` must still compare the eras themselves.

**A wrong guess.** The first test put every disk back to a copy. No replica can notice that, so no era begins, and the lost receipt holds. Only `kestrel recover` begins one.

**Test.** `TestAReceiptFromBeforeARestoreFailsAgainstARecentOne` failed before.
