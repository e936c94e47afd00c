# Bug 2191: a running client refused a restored ledger

**Found by** the tester who checked the record of clients' requests.

**How it showed.** After a restore from block 352 to 17, the running example exchange paid nothing. Every call timed out with "the replica is behind an earlier answer".

**Cause.** A client kept the highest height that it had seen, and not its history.

**Fix.** It also keeps the era and the cursor of its last status. If a replica is lower, and says that the cursor is undone or the era has risen, the waiting calls end with `ErrRestored`, and later ones go on from the new height.
Going on in silence would have given the caller an older answer with no sign. It is not `ErrUndone`, since a follower would then go back to the client's cursor, and not to its own.

**What is left.** If disks are put back with no flag, a client whose last status is older than they are sees no sign, and still waits for the old height.

**Test.** `TestARunningClientGoesOnAfterARestore`.

**TypeScript** asks the replica whether its highest block is undone, throws `Restored` from the calls that were waiting, and then goes on (`sdk/test/restore.test.js`). After a restore that the replicas were not told of, it waits until a feed or `ledger.history` reports an undone cursor.

**TypeScript** asks the replica whether its highest block is undone, throws `Restored` from the calls that were waiting, and then goes on (`sdk/test/restore.test.js`, which failed before).
After a restore that the replicas were not told of, it waits until a feed or `ledger.history` reports an undone cursor.
