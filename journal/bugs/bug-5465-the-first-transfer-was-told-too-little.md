# Bug 5465: the first transfer was told too little

**How it showed.** In a model's test, calls that tipped 9 or 10 took every place of a drain, and `transfer_slot` was 0. A deposit bid the rate, and waited until it had bid again.

**The cause.** Only a transfer that waited gave those places a price. The property test nearly always has a few moves of each sort in its crowd, so it never probed an empty queue there.

**The fix.** If calls wait for places and have left fewer than two, `transfer_slot` beats the lowest bids that took any.

**The test.** `TestTheFirstTransferIsToldThePriceOfPlacesThatCallsTake` failed before.

**The cost.** None. The rate follows only bids that were paid.
