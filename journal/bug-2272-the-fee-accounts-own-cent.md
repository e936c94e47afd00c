# Bug 2272: a fee account's own transfer raises the alarm

The tester of bug 2254's fix found it, with `fee-alarm-kinds.py`. Under a guest that takes a cent of each transfer, the fee's account transferred one cent. Watchers raised their alarm, and deposits stopped. `3fddd8af` has no such alarm.

**Cause.** No balance changes, which is also how a guest looks that accepts a transfer and moves nothing. Bug 2035 asks for an alarm there.

**Fix.** The two guests differ in their stores. The watcher now sums what each store takes from the sender, and believes the verdict if that covers the amount and no money is made or lost.
To call such a transfer rejected with no alarm, as the tester proposed, would have undone bug 2035's fix.

**Cost.** A guest that debits the sender and credits the same back raises no alarm, since nobody is owed anything. It was also [called accepted](bug-2462-a-returned-transfer-was-accepted.md), and is now rejected.

**Test.** `TestATransferThatItsSendersOwnFeeUsesUpRaisesNoAlarm` failed before, and so did the case on real processes. `TestBelievesNoVerdictThatTheMoneyBelies` is unchanged.
