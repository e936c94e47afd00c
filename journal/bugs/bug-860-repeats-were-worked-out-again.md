# Bug 860: a validator worked out a repeated question again

**How it showed.** [The outside check with seed 307](../outside-checks.md#the-check-of-6ffb1cc7) broke P10. Against 40 lies the validator's `moves_sent` rose by 233, and the limit is 221. Of those, 147 came within two blocks in which 12 to 16 moves were due.

**The trace** is by reading, since the record was gone. `moves_sent` counts the oracle's calls that give a move. A turn asks each due move once, so two blocks explain about 32. Only repeats can add more in a round.

1. The validator lost 3 ticks in that game, on cores that were 97% busy. A lost tick makes it open a spare relay through each of the four followers.
2. With blocks of 400 ms a turn is stalled after 75 ms. Its open questions are then repeated on all four spares.
3. A repeat shared the oracle's work only while that was under way. One that came after it was worked out again, though the first answer was still waiting to be sent or read.

So five ways could cost five times the work, or 160 calls for 16 moves in each of two blocks. That fits 147, but the run itself was not reproduced.
The extra work came just when the validator or the leader was short of cores. It is older than the changes since `1bacc1fe`: those did not touch the repeats, or this path while `hearing` is off.

| option | verdict |
|---|---|
| Raise the rule's limit to five times the moves | No. The work was really done, and was of no use. |
| Repeat on fewer ways, or later | No. That is the defence of [bug 9](bug-09-ticks-lost-beside-a-sound-path.md). |
| **Keep a finished answer until the next block** | Built. `hearing` already did so, and the two tables of jobs are now one. The test's question and four repeats take one call, and took five. |

A turn's own question is still always worked out, so an answer that the leader refused is not sent again from memory. Parts are never repeated, and are not kept unless replicas all hear the seats.

**What is left.** A copy of the answer still goes out on each way that asks. `moves_sent` never counted a shared copy, and now more are shared. So P10 bounds the validator's work and not its traffic, for which see [bug 240](bug-240-a-held-line-that-keeps-pace.md).
A move that misses its block is worked out again in the next, so cores that are crowded enough could still break P10.

**Tests.** `TestRepeatsThatComeAfterTheAnswerCostNoMoreWork` failed before. `TestARepeatedQuestionIsWorkedOutOnceUnlessThatIsCutShort` asked that no job be left at once, and now asks that after the next block. Its repeat now also comes a block later than the question.
