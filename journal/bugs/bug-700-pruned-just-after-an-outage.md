# Bug 700: just after an outage, a payment was told that its reference was pruned

**How it showed.** `tools/repro/longer-retention-and-outage.sh` failed in the long suite. Five replicas had been given a longer retention, and were killed and started again. The next `kestrel withdraw` sent nothing, and said to ask a replica that keeps more. None did.

**The cause.** References caused it. A replica searches as many blocks as a majority says that it keeps. One that has just started claims its whole retention, until it has found that nobody has the older blocks, and its peers repeat that for 2 s.
Meanwhile each replica searched further back than it could, and answered `out_of_range`, which a client takes as final once all have said it.

**The fix.** That answer is now given only by a replica whose own retention is short, and which has heard from every peer. At a gap, or with a peer unheard, it answers `unavailable`, and the client tries again.

**The test.** `TestAPaymentJustAfterAnOutageIsNotToldThatItsReferenceIsPruned` failed three times of three before. The script is unchanged.
