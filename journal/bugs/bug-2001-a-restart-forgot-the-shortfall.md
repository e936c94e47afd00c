# Bug 2001: a restart forgot that the escrow was short

**Found by** the tester who checked the record against each promise, with `restart-forgets-shortfall.py`. The watcher's part was a known limit.

**How it showed.** A guest had made $3,000, and a confirmed epoch could not be paid. After a plain restart the provider paid out $899 that could not come back. The validator endorsed again, and its `uncovered_cents` fell to 0. A watcher that started then had no alarm.

**The cause.** No daemon knew how much of the oldest unpaid epoch had been paid, so each guessed. The watcher took it for paid. The validator left out all confirmed epochs, and kept its last figure in memory.

**The fix.** Neither guesses now.

- A head lists the pages that are still owed, with the ledger's own shortfall ([design](../what-a-head-states.md)). The validator keeps each page's sum beside each state, so its figure follows from the newest head. It endorses only while that is known to be 0.
- A watcher that starts reads the blocks since that epoch's confirmation, checks their hashes, and sums up its payouts.

A tester of the core also saw that a deposit in the open epoch hides a shortfall, since it is in the escrow and in no state. The validator then endorsed. Heads now give those sums too, for deposits that can be refunded. `TestADepositInTheOpenEpochHidesNoShortfall` failed before. Under a guest of contract 0 the ledger kept no such sum, so a deposit still hid as much. It now keeps one until the epoch is confirmed. No rule reads that, so it needs no edition, but a snapshot with such a deposit has a new section. `TestADepositThatCannotBeRefundedHidesNoShortfall` failed before, and on real processes ten epochs were endorsed before and none after.

**What would not do.** Going by the ledger's alarm alone gives $2,000 where the truth is $3,000, and nothing until a page has been proved. `Epoch.unpaid_pages` leaves out just the pages that the escrow cannot cover.

**The cost.** A head is a few dozen bytes longer while pages are owed. A watcher's start reads one block more for each that a shortfall has lasted, which was not timed.

**The tests.** `TestNoAbsenceMakesItForgetThatTheEscrowIsShort` failed after a restart and after a wipe. `TestAStartCountsWhatHasBeenPaidOfAnEpoch` is the watcher's. The two tests named `TestCatchesUp…OwesExactlyTheEscrow` no longer excuse the uncounted epoch. The script now exits 0, and so does row W5 of `known.py`.

**Below edition 4** the ledger [cannot keep that sum](bug-2402-a-snapshot-kept-old-replicas-out.md). Each replica holds those epochs' messages anyway, so the leader now sums their deposits for its heads, and no stored format changes.
After a start it may not have read them all yet. Its heads then say so in a section that older readers skip, and validators endorse nothing meanwhile. `TestADepositHidesNoShortfallInAnOlderEdition` failed without either part.
It replaces a marked test that asked the ledger for the sum. On real processes under `rules` 2, the epoch that made money was endorsed before, and not after.
