# Bug 213: a seat's moves can have a long tunnel fail (open)

**How it showed.** By reading the fix for [bug 65](bug-65-a-relay-that-is-only-slowed.md), and then on a simulated clock. Through a sound follower 300 ms away, a turn of 22 proofs has its tunnel fail.
By the rule, a turn that has earned seven trips can do so from about 170 ms. Three such failures stop the ticks, and have the leader hand over. That step was not run, and nor were real processes.

**The cause.** A round gives back at most 1 s, and must report what it does not give back. It cannot tell distance from a delay that someone adds. It helps no lie.

**Why it is open.** No fix was built. A higher limit makes [bug 212](bug-212-liars-who-spend-moves-at-a-far-follower.md) worse, and no report brings back bug 65, which is worse than either.

**The test.** `TestASeatsMovesCannotHaveADistantFollowersTunnelFail` is marked as expected to fail.
