# Bug 380: a seat was heard through a follower that had no parts to give it

**How it showed.** A tester of the game found it, on real processes. The validator reached two followers, and the leader's link lost all packets of those two and of the validator.
A detour brought it every head, so each block was a tick. One withdrawal was saved after the cut. The validator said "executing epoch 1" for ever, and a lie took half the escrow, with the reference's window and budgets.

**The cause.** [Bug 143](bug-143-followers-that-were-never-asked.md) made one follower enough to be heard. But only playing connections went through it to the leader. All else came from that follower's own ledger and disk,
however far behind those were. So a seat could count as heard and be unable to play. The list of seats had [the same fault](bug-381-a-follower-that-did-not-know-the-seat.md).
A disk that hung was worse. After four reads of it, the seat got nothing more from that replica, not even what was in memory.

**The fix.** A follower **borrows** a part that it lacks, if it does not serve, or lacks some of the recorded state or of the newest inboxes. It also borrows one whose read has taken half a second.

- It asks every peer at once, and takes the first answer that is right. So the leader's link cannot hold a loan up, and there is no choice of lender to spoil.
- A peer in the same plight asks the others in turn, but no further. That is as far as a detour goes.
- The lender counts a loan as one of that seat's own downloads. A liar gets no more of a link by borrowing than by calling, and loans stand while a block is on its way.
- Each peer lends one borrower at most a quarter of what downloads may take, so four cannot fill its link and hold up its relays.
- Loans have one connection to each peer, which carries no tunnel and no move. Their failures count against nobody, so they cannot depose a leader. A leader never borrows, since those bytes would look like a jam.
- A seat that waits is sent an empty piece each second. It would otherwise hang up after five, and a slow loan would begin again for ever.

**The tests.** `tools/peerfaults/stale-followers` is the tester's case. `TestASeatGetsEveryPartThroughAFollowerThatIsBehind` gives an empty seat one follower, which is cut off, or whose disk hangs, or which reaches only another whose disk hangs.
The limits are tested in `seatport/loan_test.go`.

On real processes, 198 liars also asked both such followers without a pause for parts that nobody has. The leader kept its lead, and the true claim lost two ticks, as it does without them.
Each borrower then took two thirds of a core, and each lender a third.

The test's first form cut the follower from one leader only. When the lead moved it caught up, and the test either hung or proved nothing. It is now cut from each leader in turn.
`.ci/race` runs the test's three cases one at a time, since they starved together, which lightens the test's load.

**What it cost.** Peers have a new request, `/loan/1`. The seats' protocol is as it was. A part may cross the peers' links up to four times, or more if several are behind.
Such a follower says "lacking" only once every peer has failed, which takes 2 s if one is silent, and 30 s if a path holds an answer open. A seat that reaches other replicas does not wait for that.

**What is still open.** Borrowing is slower than a current follower. With links of 1 Gbit/s it brings at most 175 Mbit/s, which is more than a validator's link. But the seats that borrow through one follower share that.
Beside 199 liars who all do, a seat gets 110 KB a second, where a current follower would give it 440. A validator that must fetch a large state or inbox in that way may be absent for longer than its budget.
`TestASeatThatBorrowsBesideLiarsGetsWhatACurrentFollowerWouldGiveIt` gets those two figures from the lender's loop, and is expected to fail. They were not measured on a real link.

We found no small fix. All four lenders send the same part, so each may use only a quarter of the borrower's link. With more, liars could fill that link, and so hold up its relays and depose the leader.
The cure is for each lender to send another piece of the part. That needs a new request, and a way to tell a slowed lender from a busy one, which is the last point below.

**What was weighed.**

- Downloads in tunnels to the leader. Tunnels are judged, so liars' downloads could make them fail and depose the leader. Its link could also slow one to a two-thousandth, which is no failure.
- A follower that is behind could refuse to relay. The others would then vouch without being tried, which is [bug 130](bug-130-followers-that-were-kept-behind.md).
- Asking one peer at a time would save the copies. But a lender that is slowed on purpose looks just like one whose share is small.
