# Bug 421: paid rekeys set the going rate

**How it showed.** A tester who attacked the fix of [bug 165](bug-165-a-free-rekey-hid-the-rate.md) found it, on real processes with blocks of 16 moves. When paid rekeys filled the blocks, the rate fell to 1 cent, or rose to one other move's tip of $1,000.

**The cause.** That fix left out every rekey, though one that pays a fee bids like any move.

**The fix.** It leaves out only those whose charge has no fee.

**The test** is `TestOnlyARekeyThatPaysCountsAsABid`. The tester's script, which failed with the first fix, passes in both forms.

**What it cannot do.** On a chain whose moves have no fee, a block does not say which rekeys were free, and all are left out.
