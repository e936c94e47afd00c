# Bug 5460: ordinary withdrawals tipped the price of sales

A part of this is open.

**How it showed.** In a model's test, sales that tipped 3 cents filled each block's 4,096. `kestrel withdraw` tipped 4 cents, and so was not free, while one with no tip was saved in the next block.

**The cause.** `withdrawal_slot` states two prices, since the last release cannot read a sixth rate in the log.

**The fix.** Whatever else a withdrawal can lack gives `slot` a rate too. So while that is 0, both clients, their payouts and the wallet page ignore `withdrawal_slot` for a move that is no sale.
Stating the price in `urgent_slot` was the other option. Every fast exit of an earlier client would then fail once.

**The tests.** `TestOnlyASalePaysThePriceOfSales` and `sdk/test/bid.test.js`.

**The cost.** None.

**What is open.** While `slot` has a rate too, a client cannot tell the two prices apart, and bids the higher. That needs the sixth rate, and so a release that can read it before any writes it.
`TestOnlyASaleIsToldThePriceOfSalesInFullBlocksToo` is marked.
