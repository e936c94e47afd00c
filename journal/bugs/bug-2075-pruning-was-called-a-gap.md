# Bug 2075: plain pruning was called a gap

**Found by** the tester of the record, with `pruned-called-gap.py`.

**Seen.** An old cursor was told of "a gap that no other could fill", by replicas that had none.

**Cause.** A feed's floor lies above the archive's, and any higher floor was taken for a gap.

**Fix.** The archive's own floor decides. It costs nothing.

**Test.** `TestPlainPruningIsNoGapAndCutsNoListShort`.
