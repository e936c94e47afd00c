# Bug 2620: a queued move outlived its check

**Found by** the tester of the fix of [bug 2101](bug-2101-data-forged-a-sender.md), with `queued-data.sh`. Calls with data waited in the pool while a guest was installed with `--no-call-data`. They reached it, and a thief was paid $900 of another's.

**Cause.** A draft checks each move against the rules again, but the refusal of data is no rule. It was asked only when the move entered the pool.

**Fix.** The pool asks again as it puts the move into a block. Terms change only at a block's end, so that answer is for the guest that will get the call. We went through every policy that is no rule:

| policy | can it go stale? |
|---|---|
| No data for the guest | It could. Fixed. |
| No unstake that disarms a seat | It could, if the bond was lowered meanwhile. Fixed. |
| No sale that was quoted at a lower fee | No. A sale does not wait beyond one block. |
| A repair's gate, the kept place, and a seat's top-up on a short disk | No. They are asked as the block is filled. |
| Other moves on a short disk | Those that wait already may be saved. That costs room and no money, and the pool's size bounds it. |

**Cost.** Such a call is answered `not_enabled` after it has waited.

**Tests.** `TestNoQueuedDataReachesAGuestThatTakesNone` and `TestNoQueuedUnstakeDisarmsASeat`. The script exits 0.
