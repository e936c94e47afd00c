# Bug 2466: the package's tests let one another's orders expire

**Found by** a run of `npm test` on crowded cores.

**How it showed.** Three tests about providers and overdrafts failed now and then. Beside two other clusters on four cores, 20 and then 4 of 27 tests failed. Those that we read had been refused as `expired`.

**Cause.** 24 tests began at once on Node's one thread, and an order lasts 3 s. Those three prepare theirs at the start, and then make several rounds of calls, each behind all the other tests' work.

**Fix.** Four run at once. No assertion, limit or constant has changed.

**What is left.** On crowded cores the test of a crowd's tips once ran until the suite's limit of 300 s. It waits for full blocks, which take a whole core.
