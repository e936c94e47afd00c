# Bug 511: a payment that could afford the rate bid nothing

**How it showed.** A tester of the clients found it, on real processes. With the rate at 6 cents, a user who held $10 paid $9 to an account that existed. Both clients bid nothing, and the order expired.

**The cause.** Before they chose a tip, the clients set aside the payment's whole limit on the price of an account, whether or not the ledger would charge it.

**The fix.** The Go client, the TypeScript client and the page set aside what the ledger would charge: nothing if the recipient has an account, and otherwise the present price. The limit that is signed is as it was.

**The tests.** `TestAPaymentMayTipAllThatTheLedgerWouldLeaveItsSender`, its twin in `sdk/test/promises.test.js` and the page's in `sdk/test/wallet.test.js` failed before the fix. The tester's script passes for the command and for TypeScript.

**What it cost.** While the rate is above 0, each bid for a payment makes one more query. A payment that opens an account and tips its sender's last cents is refused as `no_funds` if the price rises while it waits. Sent again, the same order tips less.
