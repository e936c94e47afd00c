# Bug 2272: a fee account's own transfer raises the alarm

The tester of bug 2254's fix found it, with `fee-alarm-kinds.py`. Under a guest that takes a cent of each transfer, the fee's account transferred one cent. Watchers raised their alarm, and deposits stopped. `3fddd8af` has no such alarm.

**Cause.** No balance changes, which is also how a guest looks that accepts a transfer and moves nothing. Bug 2035 asks for an alarm there.

**A fix that was undone.** The watcher summed what each store took from the sender, and believed the verdict if that covered the amount.
But a guest that hands the money back makes the same stores, which was [bug 2462](bug-2462-a-returned-transfer-was-accepted.md). No look at that one message can tell the two apart.

**Fix.** They differ in what they do with another's transfer. So the watcher runs two more on a copy of the guest, from a stranger to the same recipient. It believes the verdict only if no money was made or lost, and both show a fee:

| the stranger sends | a fee shows as |
|---|---|
| the same amount | The recipient gets nothing, and the first sender gets what her own transfer did not cost her. |
| $100 more | The recipient gets something. Without this, a guest that pays every transfer to one account would pass. |

**Cost.** At most 32,768 steps, only for an accepted transfer that gave its recipient nothing. A guest that refuses the stranger, or whose fee is over $100, still raises the alarm.

**Tests.** `TestATransferThatItsSendersOwnFeeUsesUpRaisesNoAlarm` failed before. `TestATransferThatGoesBackToItsSenderIsNotCalledAccepted` has seven guests that must still raise the alarm.
On real processes the cent is accepted, and raises none, also in a watcher that executes it later.
