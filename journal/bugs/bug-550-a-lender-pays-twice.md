# Bug 550: a borrower's seat still gets less than its share, if lenders are few or far

**Fixed.** The author of the second fix of [bug 380](bug-380-a-seat-that-was-heard-and-had-no-parts.md) found it in that fix's simulation. It is what remains of that bug.

**How it shows.** A validator reaches only a follower that is behind, and 199 liars borrow there too.

- That follower reaches one current replica, and one more that is behind. The seat gets half of what a current follower would give it: about 225 KB a second, and not 440.
- Or its only lender is far away. With a round trip of 90 ms the seat gets 0.89 of its share, and with 250 ms 0.6. Those are for parts of 128 KiB, and parts that pack smaller fare worse.

A validator that must fetch a large state or inbox in that way may be absent for longer than its budget, and a lie can then win.

**The cause.** The second follower borrows the same part from the same lender, for the same seat. The lender divides the seat's allowance between the two, so it pays for each part twice.
And a borrower has one order open for each part at each lender, so each piece costs a round trip.

**What was weighed.** None of these was built.

- The lender could serve the nearer borrower first. But whoever held the path between those two would then have each part paid for there, and again for the way round.
- The second follower could borrow only when the first gets nothing. A path that lets a trickle through would then keep it from ever doing so.
- More orders could be open at once. A lender that is slowed could then waste as many more of the seat's turns.

**The fix** is in [parts in memory](../parts-in-memory.md). A replica fetches a state once, for itself, so no seat's allowance is charged at a peer and liars cannot add to what is fetched.

**The test.** `TestASeatGetsItsShareAtAFollowerThatIsBehindThoughItsPeersAreFewOrFar` plays both cases on whole replicas. The seat gets 0.93 of its nominal share at 2 ms and at 250 ms, beside liars in every other seat.
