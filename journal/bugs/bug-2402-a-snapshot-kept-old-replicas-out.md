# Bug 2402: a new section of the snapshot kept an old replica out

**Found by** the tester of the seats' fixes, with `deposit-section-stops-old-replica.py`. The last fix of [bug 2001](bug-2001-a-restart-forgot-the-shortfall.md) had made it.

**How it showed.** In a rolling upgrade of a chain with a guest of contract 0, a lagging replica of 3fddd8af could not read the snapshot that it was sent.

**Cause.** The sum of unrefundable deposits is no rule, so it was kept in every edition. But it is in the snapshot, and that is a format.

**Fix.** Only edition 4 keeps it. Leaving it out of the snapshot alone made a restored ledger differ from a running one, which a random test refused.

**Cost.** Below edition 4, that part of bug 2001 was open again, until heads took the sum from the messages. The validator's `TestADepositThatCannotBeRefundedHidesNoShortfall` now plays edition 4.

**Test.** `TestOnlyALaterEditionsSnapshotSumsUpUnrefundableDeposits` failed before. The script exits 0.
