# Bug 2176: no receipt for an expired order, with mixed retentions

**Found by** the tester of the operator's tools, with `expired-receipt-mixed.sh`.

**Seen.** Three replicas kept 30 days, two kept less, and one of the three was down. No majority signed that an order with a reference had expired.

**Cause.** Each signer had to search the ledger's whole memory for another try of the payment.

**Fix.** A replica that keeps less than the majority signs on what it has. Every majority includes one that has searched it all, and the one that gathers must have too. It costs nothing.

**Test.** `TestReplicasThatKeepLessStillSignThatAnOrderHasExpired`, which also checks that a payment that was made gets no such receipt.
