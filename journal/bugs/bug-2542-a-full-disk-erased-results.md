# Bug 2542: a full disk erased a payout's earlier results

**Found by** the tester of the clients, with `payout-full-disk-erases-results.sh`.

**How it showed.** A rerun left 47 ids of 100, for rows that the ledger had forgotten.

**Cause.** The new text was written over the old.

**Fix.** It is written beside that, and renamed. The mode, the owner (bug 2680) and a symbolic link are kept, but not a hard link. A file that cannot be replaced, such as a mounted one, is still written in place.

**Test.** `TestNewResultsTouchNoByteOfTheEarlierOnes` and the script failed before, and pass.
