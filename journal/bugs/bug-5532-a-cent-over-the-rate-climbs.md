# Bug 5532: callers who add a cent make the rate climb

**Open.** `TestCallersWhoAddACentDoNotRaiseTheRateWhileFuelIsToSpare` is marked.

**How it showed.** In a model's test, a call of a whole block's steps waited with no tip, and other callers bid a cent over `call_unit`. The rate rose by 2 about every 6 blocks, with nine tenths of the fuel unused, and the large call was never saved.
`727021fe` kept the rate at 0, and saved 26 such calls. The project's clients bid the rate exactly, and were not tried with this load.

**The cause.** Since the fix of [bug 5052](bug-5052-calls-starved-at-a-rate-of-zero.md), the rate beats the recent bids while a call waits. `priceFuel` discounts bids up to the rate, and takes any higher one for a real tip.

**Where to go on.** Bugs 5461, 5531 and this one have one cause: the price guesses from a bid whether its sender only followed the rate. While fuel is to spare, a large call's wait should be ended by saving steps for it, and not by a price.
