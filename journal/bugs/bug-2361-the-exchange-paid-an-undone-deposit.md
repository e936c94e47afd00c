# Bug 2361: the example exchange paid out a deposit that a restore had undone

**Found by** the tester of the clients, with `exchange-pays-undone-deposit.sh`.

**How it showed.** An order was open when the ledger died, and the exchange was restarted. It paid that order on the restored ledger, which lacked the customer's deposit.

**Cause.** It checked the credits only when it made an order. `SendOrder` waits for the ledger, and then signs for whichever history has come back.

**Fix.** It checks them between each signing and its sending. The signature names a block, so a later restore voids it.

**Cost.** Two more calls of `History` for each payment.

**Test.** `TestAnOpenOrderIsNotPaidOutOfAnUndoneDeposit` failed before. The script now exits 0.
