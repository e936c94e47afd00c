# Bug 2584: a test deleted a file while a block was being mended in it

**Found by** CI. `TestBlocksThatCannotBeReadBackStayLacking` left one question unanswered. Under stress it did so in 7 of 306 runs, and in 5 of 308 at `e527ebdc`.

**Cause.** The test and a round of mending woke at the same simulated instant. The missing block differed each time, from 593 to 916. By reading, it was the one that went into the old file just as the test deleted that file and let reads succeed.
So it was destroyed after it had been mended, which the archive can learn only by a read or a scrub. It then said that it lacked the block, and gave no wrong answer.

**Fix.** The test waits for that round to end before it deletes the file. Its times and limits are unchanged. It then passed 322 runs of 322 under the same stress.
