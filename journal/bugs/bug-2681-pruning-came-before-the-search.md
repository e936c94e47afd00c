# Bug 2681: pruning came before the search for replacements

**Found by** the tester of the fixes to cursors, with `replaced-paid-again.py shorten`.

**How it showed.** After a rolling restart with a shorter retention, $70 that `3fddd8af` had replaced were paid again.

**Cause.** A replica pruned as it opened its archive, before it had made the notes of [bug 2029](bug-2029-a-replaced-name-was-paid-again.md).

**Fix.** At a start, pruning follows the search in batches of 1,000 blocks, while the replica serves. To search before serving would have kept it down meanwhile. `keep_from` does not wait.

**Cost.** A shorter retention frees the disk only as fast as the blocks are read. That was not timed.
A block that cannot be searched is pruned even so, since the disk may be full. So bug 2029 remains if the index is deleted for that start at every replica.

**Test.** `TestAShortenedRetentionLosesNoReplacement` and the script failed before, and pass.
