# Bug 5463: the advised tip was for one unit

**How it showed.** In a model's test, a waiting call of 64 units was told that $0.06 skips the queue. With that `--max-tip` it still waited, since it took $3.84.

**The cause.** The command printed the rate of the move's kind. It left out the units, and the rate of a move that opens a purse.

**The fix.** It prints `client.GoingTip`, which goes by the rate that the client bids.

**The test.** `TestTheGoingTipIsForTheWholeMove`.

**The cost.** None.
