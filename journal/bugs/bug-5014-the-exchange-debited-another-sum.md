# 5014: the example exchange debited $10 for a payment of $90

**Found by** a model's test of the clients, with random restores.

**How it showed.** One restore lost a payment, the customer amended the request, and a second restore brought the first payment back. The books kept the amended sum, and logged `reference_taken` for ever.

**Cause.** A payment that came back was left to the newer order to find by its reference. That works only if both are for the same move, and it debits the wrong customer even then if that was amended.

**Fix.** The exchange takes up the order that the ledger has, and gives the newer one back, in one write. It looks after each restore, and at `reference_taken`, which mends books that are stuck already.

**Test.** `TestTheBooksDebitThePaymentThatTheLedgerHas`.

**Cost.** None.
