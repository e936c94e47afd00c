# Bug 165: a free rekey hid the going rate

**How it showed.** A tester of the ledger found it, on real processes. Blocks were full of payments that bid 50 cents. Once each also held a seat's free rekey, `Rates` said 1 cent, and a payment at that rate expired.

**The cause.** The rate is one cent above the lowest bid that a full block took. A free rekey goes before all bids, so its tip says nothing of those that were left waiting.

**The fix.** A rekey that paid no fee does not count as the lowest bid. The first fix left out every rekey, which was [bug 421](bug-421-paid-rekeys-set-the-rate.md).

**The test.** `TestOnlyARekeyThatPaysCountsAsABid` failed before the fix. The tester's script passes with it.

**What it cost.** Nothing.

**What it cannot do.** A block that holds nothing but free rekeys says nothing of the crowd. Each seat has one free rekey in an epoch, so that needs blocks far smaller than the reference's.
