# Bug 23: the command called a paid withdrawal rejected

**How it showed.** The only watcher lied once. Later runs said "rejected" of a withdrawal that the ledger had paid, and advised `--anew`, which paid $50 for $25.

**The cause.** The mark on the order's file went before the ledger's answer.

**The fix.** The ledger's word on a withdrawal goes first, even with `--anew`. For any other message the watchers are asked again. A failure to ask the ledger is reported as that, and the advice says that a rejection may be only a watcher's word.

**The test.** `TestACommandDoesNotCallAWithdrawalRejectedThatTheLedgerHasPaid` and `TestATransferThatALiarCalledRejectedIsReportedOnceAnHonestWatcherIsAsked`.

**What it cost.** One more question to the watchers, for an order that is marked as rejected.

**What failed.** Nothing else was tried.

**The attack on the fix.** Only read, for a withdrawal that is sold, paid or pruned, with `--anew` and without. Nothing was found.
On real processes, five withdrawals that a liar had called overdrafts were paid, and then retried under `timeout` with random limits: with the honest watcher or the liar, with `--anew` and without, and with `--wait`. None was called rejected or made again. A sold or pruned one was not run.
A transfer with a reference and `--anew` was made again on the liar's word, which is [bug 300](bug-300-a-liars-word-outlived-its-correction.md).
