# Bug 722: a payment that a restore had lost could not be made again

**How it showed.** We restored every node from a backup, and reran a named payment that had been lost. Its file held an order whose expiry was now too far ahead.
The command sent that same order, was refused as `far_expiry`, and advised running it again. That lasted until the chain had grown back, which is a day for a daily backup. `--anew` did not help, and a machine with no file paid at once.

**The fix.** An order with a reference that is dated beyond a move's lifetime is ordered again, under that reference and in a new file. To sign it again under the old file would be shorter,
but the file's expiry is what tells a later run that the ledger may have forgotten, and that date would be too late.

It is done only if the old order expires within the ledger's memory. Otherwise the old one could still be sent when the new one is forgotten. So after a restore that loses more than the retention, the order still waits.

**The test.** `TestPaymentsThatARestoreHasLostAreMadeAgainAtOnce` failed before.
