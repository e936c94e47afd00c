# Bug 2346: a block that arrived while it was read passed for damage

**Found by** the tester of the ledger, in 1 of 59 recoveries.

**How it showed.** An empty replica reported damage to a block that "does not exist", on which `DamageFound` fires.

**Cause,** from reading the code. A read missed the block, the block was then fetched, and only then did the reader look whether it should have been there.

**Fix.** A reader that misses a block which should be there reads again. That costs one more look for a block that is really lost.

**Test.** `TestABlockThatArrivesWhileItIsReadIsNoDamage` failed before. The race is too rare for runs on real processes to confirm the cause.
