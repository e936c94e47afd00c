# Bug 2052: calls for receipts hung, until a replica gave none

**Found by** the tester of the ledger, with `receipts-hang.sh`.

**Seen.** If three peers failed or signed something else, and the fourth then agreed, the call never returned, and kept its token.

**Cause.** `gather` checked that every peer had answered only after a failure, and its receive watched no context.

**Fix.** It counts the replies that it still awaits, and ends with its context. It costs nothing.
The other bare receives that wait on a peer were read, in the replica, the seat's client, the watcher and the Go client. Each awaits a counted reply from a call with a deadline, or is ended by a timer.

**Tests.** `TestACallForAReceiptEndsThoughOnlyTheLastPeerAgrees`. Each simulated cluster of `internal/replica` now also fails if a replica's goroutine outlives it, which a token that is not given back implies. That check named this receive, and no other.
