# Bug 2272: a fee account's own transfer raises the alarm

Open. The tester of bug 2254's fix found it, with `fee-alarm-kinds.py`. Under a guest that takes a cent of each transfer, the fee's account transferred one cent. Watchers raised their alarm, and deposits stopped. `3fddd8af` has no such alarm.

**Cause.** No balance changes, which is also how a guest looks that accepts a transfer and moves nothing. Bug 2035 asks for an alarm there.

The tester proposes to call it rejected, with no alarm. That was not tried. `TestATransferThatItsSendersOwnFeeUsesUpRaisesNoAlarm` shows it.
