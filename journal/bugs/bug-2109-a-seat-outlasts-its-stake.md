# Bug 2109: a seat outlasts the return of its stake

**Found by** the tester of the core.

**How it showed.** On a quiet chain an empty seat stayed, kept a newcomer out, and made the next withdrawal wait a window.

**The cause.** Money returns after so many blocks, and a seat was vacated only after so many counted ticks.

**The fix,** in edition 4. A seat that its owner has given up is vacated with the return of its stake, and all silence is forgotten then. If no request is waiting, its lost places do not hold it either.
A seat whose bond was burnt is not vacated sooner, since its owner may be about to stake another.

The seat stayed so that the last honest one could not leave just before a dormant one came back. `proofs/seats` shows that forgetting silence does as well. It refutes vacating without that, and also waking only the seats that are dormant already.

**The cost.** If another seat is dead, the next withdrawal waits a window for it again.

**The tests.** `TestASeatDoesNotOutlastTheReturnOfItsStake` and `TestASeatThatGoesWithItsStakeWakesTheDormant` failed before. The case also shows on real processes before the fix, and not after.
