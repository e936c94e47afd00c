# Bug 2036: `reference_taken` was not final

**Found by** the tester of the ledger, with `reference-taken-not-final.sh`.

**Seen.** A replica that kept everything refused an order as `reference_taken`, and one that had pruned saved it. The name's first order, which was saved, was then refused so too.

**Cause.** Any move that a replica happened to keep made a final refusal, and only the newest under a reference was looked at.

**Fix.** A replica looks for the order's own id first. It says `reference_taken` only if the ledger remembers the other move until the order expires, and otherwise `reference_forgotten`, which is not final.
To take the order instead would have paid a name twice that the replica knew to be used.

**Cost.** Such a caller must wait for its order's expiry to be sure. Shortening a majority's retention within an order's lifetime still shortens the memory that the refusal rested on.

**Tests.** `TestAReferenceIsTakenOnlyIfNoReplicaWillSaveTheOrder` and `TestASavedOrderIsADuplicateThoughItsReferenceWasUsedAgain`.
