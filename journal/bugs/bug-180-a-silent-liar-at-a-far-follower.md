# Bug 180: a silent liar at a far follower outlasted the promise

**How it showed.** By reading the fix for bug 65 against [the allowance for slow blocks](bug-43-copies-outlast-the-promise.md), which does not count it.

**The cause.** A round now waits for an unfinished relayed turn, by about twice its tunnel's round trip. A liar needs only a relay and one question that it never answers, so it can do that in every round, for no move.
With replicas 400 ms apart a round takes 2.24 s, and a block leaves 1.6 s for it. So 526 ticks take 736 blocks. It helps no lie, and costs nothing where replicas are close together.

**The fix** is `Rounds.spare` in `round/lag.go`. A round has room for a whole lane, so a small turn can bear some lag without being given it back. It needs 200 ms for each trip, and its share of a lane's time.
Half of what is then left is taken off its lag: 646 ms for one trip, about 380 for three, and little or nothing from the fourth on. With blocks of 250 ms or less nothing is taken off.

**The tests.** `TestASilentLiarAtAFarFollowerCannotOutlastThePromise` lost its mark, and passes unchanged. `TestASmallTurnThatIsDelayedStillHasTimeToThink` is the other side. No real processes had distant replicas.
These are the waits in the model of greedy liars, with commits of 333 ms. The promise is 640.

| liars | the follower's round trip | before | after |
|---|---|---|---|
| one, who is silent | 200 ms | 648 | 543 |
| the same | 480 ms | 831 | 632 |
| all, with six proofs in each round | 40 ms | 673 | 603 |
| the same | 80 ms | 743 | 618 |

**What it cost.** A validator whose relay is delayed has less time to work out a small turn: about 0.7 s for one trip, where it had 1.4. The test allows it 0.5 s for up to 40 proofs.

**What is left** is [bug 212](bug-212-liars-who-spend-moves-at-a-far-follower.md). Undoing the wait would bring back bug 65, which is worse, since it helps a lie.
Waiting only for lag beyond the usual was not built, because someone who holds the link could raise the usual.
