# Bug 5000: a validator that was 52 ticks behind, and never away, was robbed

**Found by** a model's reading of the README's limit of 80 s, and then a model's test on unchanged processes of `727021fe`.

**How it showed.** The only honest validator got its downloads 3 s late, with blocks of 0.1 s. After about 500 ticks three liars voted for a theft, and half of the escrow was paid. The window alone defeats the same lie.

**The cause.** A seat that is over 41 ticks behind drains its bucket, and a seat with an empty bucket had no veto.

**The fix.** The leader settles nothing without every awaited seat, in a block or in its appendix, and only a game passes a seat over. [The design](../awaited-seats.md) has the options. The ledger's rules are unchanged, so bugs 5004 and 5007 remain.

**The tests.** `TestTheLeaderWaitsForASeatWithNoTokenThatHasVotedForTheConfirmedEnd`, `TestNoAppendixPassesOverASeatThatItsOwnBlockHasBroughtBack`, `TestNoSiegeOutvotesASeatThatTheWindowWouldProtect`, whose control has the old leader and is robbed, and proofs/votes.

**The cost.** Everyone waits for one slow or flapping seat, and one hostile seat can keep a window's wait going. A dead seat costs one block more. With all seats prompt, nothing changes.
