# Bug 2254: a transfer no larger than the guest's fee stopped all deposits

**Found by** the tester of the validator, the watcher and the provider, with `flat-fee-alarm.py`. The fix of bug 2035 had made it.

**How it showed.** A guest passed 1 cent of each transfer to a fee account. A transfer of 1 cent raised the lasting alarm for mishandled money.

**The cause.** The watcher allowed a fee only if the recipient gained something.

**The fix.** It also believes the verdict if the sender paid the amount, and other accounts gained exactly what was paid.

**The cost.** A guest that pays a whole transfer to a wrong account raises no alarm, since that looks like a fee. The feed's `received` has the true sum. That became [bugs 2664 and 2666](bug-2663-a-fee-or-a-lost-transfer.md).

**The test.** `TestATransferThatAFeeUsesUpRaisesNoAlarm` failed before. The script now exits 0.
