# Bug 2344: the status promised a payout while the disks refused every withdrawal

**Found by** the tester of the ledger, with `status-hides-full-disks.py`.

**How it showed.** `kestrel status` said that a withdrawal made now was expected in about a second.

**Cause.** The forecast did not know of the disks.

**Fix.** While free withdrawals are refused, the forecast of a new one is delayed, names the disks, and says that a notice stands still. That is also [a stoppage](bug-2342-four-answers-to-can-withdrawals-be-paid.md). Saved withdrawals keep their forecasts, since they are still paid. It costs nothing.

**Test.** `TestNoTimeIsPromisedWhileTheDisksRefuseEveryWithdrawal`.
