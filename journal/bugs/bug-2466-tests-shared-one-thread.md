# Bug 2466: the package's tests let one another's orders expire

**Found by** a run of `npm test` on crowded cores.

**How it showed.** Three tests about providers and overdrafts failed now and then. Beside two other clusters on four cores, 20 and then 4 of 27 tests failed. Those that we read had been refused as `expired`.

**Cause.** 24 tests began at once on Node's one thread, and an order lasts 3 s. Those three prepare theirs at the start, and then make several rounds of calls, each behind all the other tests' work.

**What was undone.** For a while four ran at once. That only lightened the load, so 24 do again, and the file is as it was at `24dc9ac1`.

**What we then measured.** With three cores, 24 at once passed in all three runs. With Node and the whole devnet on one shared core, those three tests and that of a slow signer failed as `expired`.
Node then got 1.7 s of the first 4, and made 262 calls, so there was no storm of retries. Those tests took 8 s, and `expired` is the right answer for an order of 3 s.

The test of a crowd's tips timed out on one core too. In 70 s it read the going rate 11 times, and that was always 0. The crowd cannot make 320 payments a second there, so the test never bids.

**What is left.** Both need their cores, as [bug 47](bug-47-tests-on-crowded-cores.md) says. CI gives them four.
