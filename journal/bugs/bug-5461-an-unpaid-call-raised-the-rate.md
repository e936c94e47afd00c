# Bug 5461: a call that paid nothing raised everyone's rate without end

**How it showed.** In a model's test, callers who bid the rate took a tenth of the fuel. One call of a whole block's steps waited with no tip. In 60 blocks `call_unit` rose to 9 cents, and that call was never saved.
The last release kept the rate at 0, and saved 29 such calls.

**The cause.** The fix of [bug 5052](bug-5052-calls-starved-at-a-rate-of-zero.md) beat the recent bids whenever any call waited. Callers met the new rate, which kept the large call out, and the next rate beat them again.

**The fix.** A call that needs no more than one block's new steps waits only if fuel is really short, and is priced as before. While only larger calls wait, bids that just meet the rate count as no tip.
A block that took only such bids sets no rate. So the rate lapses after eight blocks, and the large call then has its turn, and pays.

**A wrong guess.** A floor of one cent ended the climb, but not the wait. A call of 512 units cannot meet even that rate within the usual `--max-tip`.

**The test.** `TestALargeCallThatPaysNothingNeitherRaisesTheRateNorHoldsItUp` failed before.

**The cost.** A large call that does not meet the rate waits for about nine blocks, in which others tip a cent for each unit. Just before its turn no limit is named.
