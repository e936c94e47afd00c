# Bug 426: rounds that are shorter than the promised round trip (open)

**How it showed.** A tester of the game found it, on real processes. With blocks of 25 ms, `split_levels = 1`, a window of 150 and a validator 90 ms away and back, a lie won three times in three, with no fault. With no delay it lost.
With those blocks and the reference's window and splits, the lie gained up to 19 ticks, and lost. The reference's blocks are eighty times as long.

**The cause.** A round is three quarters of a block, and at least 24 ms. The promises assume a round trip of 100 ms whatever the block time, so on a quick chain ticks pass while an honest answer is on its way.

**The test,** `TestNoRoundIsShorterThanThePromisedRoundTrip`, is expected to fail. It shows the cause, and not the theft.

**What was tried.** We raised the least round to 150 ms. The truth then won the tester's script twice in two, but so it did once without the change, on the same crowded cores. So that shows nothing yet.
It also gives a round only one trip, where a lane needs seven, and slows every quick chain that has a silent seat. It was not kept.

**What is left to try.** That floor, on quiet cores. Or `kestrel init` could refuse quick blocks unless every node is on one machine. To refuse them everywhere would end the drills and most tests, whose links are quick enough.
