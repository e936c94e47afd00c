# Bug 2445: a new leader let messages reach a broken guest

**Found by** the tester of the fixes to amendments, with `repair.py gate`. The validator was away when a shortfall was covered, and the leader restarted. A thief's call and withdrawal were saved for the broken guest, and he took $600.

**Cause.** The fix of [bug 2214](bug-2214-traffic-blocked-a-repair.md) refuses messages until the repair's close. Once the shortfall was covered, only the leader's memory said so.

**Fix.** The ledger keeps no trace of a shortfall that is paid, so a new leader does not know. It refuses messages if a repair's notice has run out, and confirmed epochs that are not yet recorded hold up its close.
Looking only for unpaid epochs would miss the blocks between the last payout and the record.

**Cost.** A leader that was elected in that state with no shortfall answered `busy` until the close. That was [bug 2522](bug-2522-a-new-leader-presumed-a-shortfall.md).

**Test.** `TestNoMessageReachesAGuestWhoseRepairIsShutOut`. The script exits 0.
