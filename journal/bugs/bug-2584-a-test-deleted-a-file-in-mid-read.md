# Bug 2584: a test deleted a file while a block was being mended in it

**Found by** CI. `TestBlocksThatCannotBeReadBackStayLacking` left one question unanswered. Under stress it did so in 7 of 306 runs, and in 5 of 308 at `e527ebdc`.

**Cause.** The test and a round of mending woke at the same simulated instant. `takeStored` opened the file, the test deleted it and let reads succeed, and the read then went through the open handle.
That equals a deletion just after a good read, which the archive can learn of only by another read or a scrub. It then said that it lacked the block, and gave no wrong answer.
We first blamed a write into the old file. A second reader showed that writes are paused then, and forced the true order.

**Fix.** The test waits for that round to end before it deletes the file. Its times and limits are unchanged. It then passed 322 runs of 322 under the same stress.

That reader found it as strict: both versions fail without the read-back, the pause, or its doubling.
