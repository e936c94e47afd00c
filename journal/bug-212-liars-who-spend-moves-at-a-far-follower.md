# Bug 212: liars who spend moves at a far follower outlast the promise (open)

**How it showed.** In the model of greedy liars, with one more liar who plays through a distant follower and never answers. No real processes were run.

**The cause.** Moves that other liars give away earn that one more trips, and [the round waits](bug-65-a-relay-that-is-only-slowed.md) for twice his tunnel's lag on each. The allowance for slow blocks does not count that.

**What was tried.** The fix for [bug 180](bug-180-a-silent-liar-at-a-far-follower.md) takes a turn's spare time off. With a follower 80 ms away that is enough for the two plans that were tried: 618 blocks with six proofs a round, and 633 with 22.
At 160 ms it is not. Taking off more would leave an honest validator no time to work out its answers, and undoing the wait would help a lie, which is worse.

**The test.** `TestGreedyLiarsBehindADistantFollowerCannotOutlastThePromise` is marked as expected to fail at 160 ms, and must pass at 80.

**What is left to try.** Count only the trips that a seat has earned by its own answers. He would then have to answer, but could still be slow with the last.
