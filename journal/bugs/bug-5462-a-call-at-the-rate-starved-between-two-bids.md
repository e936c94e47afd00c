# Bug 5462: a call at the rate starved between higher and lower bids

**How it showed.** In a model's test, calls that tipped 5 took three quarters of each block's fuel, and calls with no tip the rest. A call of 2.5 million steps bid the rate of 1, and was not saved in 25 blocks.

**The cause.** While a call waits for its steps, lower calls had a quarter of all the new steps. That was all that the higher calls left, so nothing was saved up. And those lower calls held the rate down.

**The fix.** They get a quarter of what the higher calls leave.

**The test.** `TestACallAtTheRateGetsInBetweenHigherAndLowerBids` failed before. The plain list of `TestTheUsersLaneAnswersAsAPlainListWould` has the new rule too.

**The cost.** Those lower calls get less. Behind the highest call they get what they did.
