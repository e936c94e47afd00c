# Bug 2645: short disks refused a free withdrawal that was signed again

**Found by** a reading of the code, as a lead.

**How it showed.** On short disks, 13 free withdrawals expired on their way to the leader. Five were then refused when they were signed again.

**Cause.** The guard allowed each sender one id in a stretch of 32 blocks, even once that could no longer be saved.

**Fix.** It also allows a try with the same reference, of which the ledger saves one, and any move once the earlier ones have expired.

**Cost.** 24 more bytes for each such sender. A follower still refuses until it has applied the block of the expiry, which the leader may have a moment sooner.

**Test.** `TestAFreeWithdrawalMayFollowOneThatCannotBeSavedBesideIt` failed before.
