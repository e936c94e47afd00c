# Bug 5001: two honest seats took turns, and the one that had returned was robbed

**Found by** a model's test on unchanged processes of `727021fe`.

**How it showed.** A was down for 340 ticks while B was up. A returned, 26 ticks behind, and B died. Once B's bucket was empty, liars cut A off for 21 ticks, and took half of the escrow. A prompt A was robbed with 190 ticks.

**The cause.** An empty bucket has a grace of 4 ticks, so a seat that is a little slower never refills, and even a prompt one needs 447 ticks. Its veto went with its tokens.

**The fix** is that of [bug 5000](bug-5000-a-slow-seat-was-outvoted.md). A seat is awaited from its first vote for a recent confirmed end, whatever its bucket holds.
The first version went by the close of the epoch after the seat's vote. The vote that had just missed its game then brought the seat straight back, and a seat 305 ticks behind cost nine windows in 3,000 blocks. It now goes by the close of the epoch that was voted on.

**The tests.** `TestASlowSeatIsRobbedOnlyIfTheWindowWouldNotSaveIt`, `TestABrokenSeatCostsOneWindowOnce`, and the planted error "a way back for a seat that was passed over" in proofs/votes.

**The cost.** Users wait for the rest of a returning or new seat's catching up, which was 100 to 150 ticks on a slow link.
