# Bug 2640: the example exchange kept a lost payment's debit after a rise of the fee

**Found by** the tester of the clients, with `exchange-keeps-lost-debit.sh`.

**How it showed.** A restore undid a deposit and the $90 that was paid out of it. The fee then rose. 165 blocks after the order's expiry the customer was still debited.

**Cause.** Under a higher fee an order keeps the block that it first saw, so that the ledger refuses it. The exchange sends an uncovered order only once that block is at its expiry, so the ledger was never asked.

**Fix.** In both clients, an order that has expired names the newest block whatever the fee. Such a signature can be saved in no history.
Letting the exchange go by the ledger's height was not chosen, since a restore could come between that look and the sending.

**Cost.** None.

**Test.** `TestAnExpiredOrderIsSentThoughItIsUncoveredAndTheFeeHasRisen` and the script failed before, and pass. `sdk/test/orders.test.js` covers TypeScript.
