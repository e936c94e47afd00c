# 5330: `transfer` exited 0 after the ledger had told it of the restore that lost the transfer

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** With no watcher named, the ledger went down just after the receipt, and was restored without the move. A script would not have tried again.

**Cause.** `verdictOn` turned `ErrRestored` into an unknown verdict, so `conclude` never saw it. With a watcher the exit was 4. `deposit` and `call` went the same way.

**Fix.** The fix of [5013](bug-5013-a-strangers-verdict.md) had removed it before this was reported: a verdict that is `lost` gives its error first. The script that showed it passed with no further change.

**Test.** `TestAMoveThatIsLostAfterItsReceiptFailsItsCommand`, which was written after the fix.

**Cost.** None.
