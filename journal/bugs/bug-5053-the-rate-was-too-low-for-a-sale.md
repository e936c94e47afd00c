# Bug 5053: the rate was too low for a sale

**How it showed.** In a model's test, sales that tipped 3 cents filled each block's 4,096, beside one transfer with no tip. The rate was 1, so every fast exit failed. Likewise, the rate for transfers ignored deployments that took their places.

**The cause.** Each price came from a fixed set of queues, which were not those that competed.

**The fix.** [Each resource has its price](../a-blocks-budget.md#prices). That of sales is in `withdrawal_slot`, which every client's fast exit already bids, and its limit is `sales`.

**The tests.** `TestSalesHaveAPriceOfTheirOwn` and `TestTheRateForTransfersOutbidsDeploymentsThatTakeTheirPlaces` failed before.

**The cost.** Ordinary withdrawals are told that price too, though they would get in without it. Other moves no longer are.
