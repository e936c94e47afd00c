# Bug 515: one transfer that beat nobody set the rate for every move

**How it showed.** A tester who attacked the fix of [bug 510](bug-510-the-rate-missed-a-crowd-at-the-inbox.md) found it, on real processes with a short trace. That fix caused it.
After one transfer had tipped 90 cents, and others with no tip had used up the room for transfers, each payment cost 92 cents and not 2.

**The cause.** Each of the last eight blocks was judged by the present room for transfers, and not by the room that it had left.

**The fix.** The rates work back to the room after each block.

**The test.** `TestATransferThatBeatNobodyDoesNotSetTheRate` failed before the fix. In the tester's case a payment now costs 2 cents.

**What it cost.** Nothing. A bidder who takes all of one block's room for transfers still sets the rate, as one who fills a block does.
