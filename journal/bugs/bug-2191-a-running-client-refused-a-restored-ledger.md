# Bug 2191: a running client refused a restored ledger

**Found by** the tester who checked the record of clients' requests.

**How it showed.** After a restore from block 352 to 17, the running example exchange paid nothing. Every call timed out with "the replica is behind an earlier answer".

**Cause.** A client kept the highest height that it had seen, and not its history.

**Fix.** If an answer is lower, the client asks that replica for `History`, which is answered only after a read barrier. If that is lower too, blocks have been lost. The waiting calls end with `ErrRestored`, or in TypeScript `Restored`, and later ones go on from the new height.
Going on in silence would have given the caller an older answer with no sign. It is not `ErrUndone`, since a follower would then go back to the client's cursor, and not to its own.

The first fix went by the era and by the cursor of the last status. It missed disks that were put back with no flag, if that status was older than they were.

**Cost.** None.

**Tests.** `TestARunningClientGoesOnAfterARestore`, `TestAClientWithAnOldStatusNoticesDisksThatWerePutBack` and `sdk/test/restore.test.js`.
