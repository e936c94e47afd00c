# Bug 2272: a fee account's own transfer raises the alarm

The tester of bug 2254's fix found it, with `fee-alarm-kinds.py`. Under a guest that takes a cent of each transfer, the fee's account transferred one cent. Watchers raised their alarm, and deposits stopped. `3fddd8af` has no such alarm.

**Cause.** No balance changes, which is also how a guest looks that accepts a transfer and moves nothing. Bug 2035 asks for an alarm there.

**Open. A fix was undone.** The watcher summed what each store took from the sender, and believed the verdict if that covered the amount.
But a guest that hands the money back makes the same stores, which was [bug 2462](bug-2462-a-returned-transfer-was-accepted.md). A false alarm, which only the fee's own account can raise, is the lesser harm.

**Test.** `TestATransferThatItsSendersOwnFeeUsesUpRaisesNoAlarm` is marked.
