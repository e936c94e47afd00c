# Bug 212: liars who spend moves at a far follower outlast the promise

This was closed when [the relays went](../deleting-the-relays.md#the-bugs), which names its test. The rest tells how it stood before.

**The attack that showed it is defeated, but the bug is open:** a liar who also answers does as well.

**How it showed.** In the model of greedy liars, with one more liar who plays through a distant follower and never answers. No real processes were run.

**The cause.** A turn of six proofs takes three trips, and [the round waits](bug-65-a-relay-that-is-only-slowed.md) for twice the tunnel's lag on each. The allowance for slow blocks does not count that.

**What was built.**

- The fix for [bug 180](bug-180-a-silent-liar-at-a-far-follower.md) takes a turn's spare time off. That is enough with a follower 80 ms away, and not with 160.
- A seat is now given back only the trips that it has made by its own answers, which `round/lag.go` calls flights. Moves that others give away no longer earn a silent liar any.
  So `TestGreedyLiarsBehindADistantFollowerCannotOutlastThePromise` lost its mark, and passes unchanged.

**Why that is not enough.** He can answer his first two flights, and keep back the third. The model then gets 741 blocks at 160 ms, where 640 are promised.
`TestGreedyLiarsWhoAnswerFromBehindADistantFollowerCannotOutlastThePromise` is marked as expected to fail there, and must pass at 80.

Until the round ends he looks just like an honest validator that needs half a second for its last answer. At 300 ms that one needs about 2 s, and a block leaves 1.7.
So no rule for counting lag can close this at every distance at which [a tunnel must not fail](bug-213-moves-that-fail-a-long-tunnel.md). Waiting less would help a lie, which is worse.

**What is left to try.** Neither was built.

- If the follower put its own time in each marker, a steady path could be given back one round trip for each flight instead of two. That would about double the distance at which the promise holds.
- Overlapping the commit with the next round, as in [bug 43](bug-43-copies-outlast-the-promise.md), would give each round a commit's time more.
