# Bug 5051: one sale stopped all transfers

**How it showed.** A model's test filled each block's 4,096 sales, for $41, and kept one more waiting that would open a purse. No deposit or transfer was saved, in blocks that were nine tenths empty.

**The cause.** That sale waited among the transfers, and the pool took any `busy` for a full inbox, and stopped the queue. Clients also bid for such moves by their kind.

**The fix.** The ledger [states what a move needs and lacks](../a-blocks-budget.md#queues). Every sale waits among the sales, for one block. In both clients a move that opens a purse bids `transfer_slot` too.
The same change lets a small deployment pass one that lacks places, which was part of bug 3782.

**The tests.** `TestASaleThatOpensAPurseHoldsUpNoOtherMove` and `TestADeploymentThatLacksPlacesHoldsUpNoSmallerOneAndIsToldTheirPrice` failed before. `TestAMoveThatOpensAPurseBidsAsATransferDoes` and `sdk/test/bid.test.js` hold the clients.

**The cost.** None that the benchmarks show.
