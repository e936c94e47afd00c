# Bug 5241: sales passed higher bids that were larger

**How it showed.** A model's property test found blocks in which a move at the rate was left out, while sales with lower tips got in and held the rate down.

**The cause.** A sale goes first if it would win a place anyway. That counted each higher bid as one slot and no bytes, though a deployment takes up to 2,732 slots.

**The fix.** It counts their slots, their places and their bytes.

**The test.** `TestASaleGoesFirstOnlyIfItBeatsTheSlotsOfLargerMoves` failed before. Seed 4 of the random mixes failed for the bytes.

**The cost.** Large bids that wait can make a sale take its turn with the others, where an earlier move may void its quote.
