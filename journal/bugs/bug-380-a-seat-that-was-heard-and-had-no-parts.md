# Bug 380: a seat was heard through a follower that had no parts to give it

**How it showed.** A tester of the game found it, on real processes. The validator reached two followers, and the leader's link lost all packets of those two and of the validator.
A detour brought it every head, so each block was a tick. One withdrawal was saved after the cut. The validator said "executing epoch 1" for ever, and a lie took half the escrow, with the reference's window and budgets.

**The cause.** [Bug 143](bug-143-followers-that-were-never-asked.md) made one follower enough to be heard. But only playing connections went through it to the leader. All else came from that follower's own ledger and disk,
however far behind those were. So a seat could count as heard and be unable to play. The list of seats had [the same fault](bug-381-a-follower-that-did-not-know-the-seat.md).
A disk that hung was worse. After four reads of it, the seat got nothing more from that replica, not even what was in memory.

**The fix.** A follower **borrows** a part that it lacks, if it does not serve, or lacks some of the recorded state or of the newest inboxes. It also borrows one whose read has taken half a second.

- It asks every peer at once, and takes the first part that is right. So there is no choice of lender to spoil.
- A peer in the same plight asks the others in turn, but no further. That is as far as a detour goes.
- The lender counts a loan as one of that seat's own downloads. A liar gets no more of a link by borrowing than by calling, and loans stand while a block is on its way.
- Loans take no more of the borrower's link than downloads may, so they cannot hold up its relays.
- Loans have one connection to each peer, which carries no tunnel and no move. Their failures count against nobody, so they cannot depose a leader. A leader never borrows, since those bytes would look like a jam.
- A seat that waits is sent an empty piece each second. It would otherwise hang up after five, and a slow loan would begin again for ever.

**The tests.** `tools/peerfaults/stale-followers` is the tester's case. `TestASeatGetsEveryPartThroughAFollowerThatIsBehind` gives an empty seat one follower, which is cut off, or whose disk hangs, or which reaches only another whose disk hangs.
The limits are tested in `seatport/loan_test.go`.

On real processes, 198 liars also asked both such followers without a pause for parts that nobody has. The leader kept its lead, and the true claim lost two ticks, as it does without them.
Each borrower then took two thirds of a core, and each lender a third.

The test's first form cut the follower from one leader only. When the lead moved it caught up, and the test either hung or proved nothing. It is now cut from each leader in turn.
`.ci/race` runs the test's three cases one at a time, since they starved together, which lightens the test's load.

**What it cost.** Peers have a new request, which is now `/loan/2`. The seats' protocol is as it was.
Such a follower says "lacking" only once every peer has failed, which takes 2 s if one is silent, and 30 s if a path holds an answer open. A seat that reaches other replicas does not wait for that.

**The second fix.** At first all four lenders sent the whole part, so each could use only a quarter of the borrower's link. Beside 199 liars a seat then got 110 KB a second, and not 440, and might be absent for longer than its budget.
Now the borrower orders each piece of 16 KiB from one lender, and paces the orders itself (`seatport/gather.go` and `inflow.go`).

- A lender offers a piece once the seat has paid for it there, and sends it as soon as it is ordered. So a busy lender holds nothing up, and liars cannot pile up orders and then let them all go.
- The seats take equal turns at the borrower's link, and a piece is paid for when it is ordered.
- A piece that has not come in 200 ms is ordered from another lender. The first then rests for 5 s, for that seat, but only while the others keep bringing pieces.
- Pieces are named by their hashes, so a lender that has a part wrong spoils no other's.
- A lender still gives one borrower a quarter, but never holds a seat below a two-hundredth of what downloads may take. The 32 KiB that opening a loan costs now count towards its bytes.
- A replica that is behind takes four wants from a connection, and not two. With two, the seat got only 209 KB a second in the third case below.

`TestASeatThatBorrowsBesideLiarsGetsWhatACurrentFollowerWouldGiveIt` failed before, and passes. It sees only the lender.
`TestABorrowerGivesASeatItsShareAndKeepsItsLinkFree` runs the lenders' loops and the borrower on a simulated clock, with 20 seats and a tenth of the link. The seat gets over nine tenths of its share, and the link's queue stayed under 30 ms.

These figures are from five replicas in one process, on loopback, with `seat_mbit = 40` and eight seats that all download. So each has the reference's share. Each is one run of 10 s on two cores. The lead never moved.

| the seats reach | before, in KB a second | after |
|---|---|---|
| a current follower | 380 | 393 |
| one of two followers that are cut from the leader | 91 | 353 |
| a follower that reaches only one whose disk hangs | 65 | 353 |

`stale-followers 400ms wiped`, which has one liar, was played once on real processes, and the truth won. The rate was not measured with 200 seats, or on a link of limited speed. [Bug 550](bug-550-a-lender-pays-twice.md) is what remains.

**What the second fix cost.** Followers of the two versions cannot borrow from each other. Each piece takes a round trip, so a seat that is alone is slower than before if its only lender is far away: at most 730 KB a second at 90 ms.
A slowed lender can hold a part up for some tenths of a second, where it could not at all. A lender hashes each part that it lends, and may now be asked for as much as its downloads may take. A replica that is behind may hold twice as many parts in memory.

A tester who attacked it on real processes, with 7 liars on a link of 40 Mbit/s, got 194 KB a second where it had been 80. A seat alone got 819 for 1,164 with lenders 90 ms away, and 291 for 477 at 250 ms.
With 198 liars the link's queue reached 101 ms, where it had been 34. He also found [bug 551](bug-551-a-buffer-for-each-loan.md).

**What failed.** The first form had no offers. A lender refused an order that the seat could not pay for within 200 ms, and no lender rested. In the simulation a seat got 75% of its share from one lender, and 70% beside three that were slowed.

**What was weighed.**

- Downloads in tunnels to the leader. Tunnels are judged, so liars' downloads could make them fail and depose the leader. Its link could also slow one to a two-thousandth, which is no failure.
- A follower that is behind could refuse to relay. The others would then vouch without being tried, which is [bug 130](bug-130-followers-that-were-kept-behind.md).
- Asking one peer at a time would save the copies. But a lender that is slowed on purpose looks just like one whose share is small.
