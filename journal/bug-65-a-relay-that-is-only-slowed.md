# Bug 65: a relay that is only slowed is not reported (open)

**How it showed.** By reading the fix for [bug 3](bug-03-a-leader-that-cannot-be-relayed-to.md). No theft was run.

**The cause.** A tunnel counts as held up only if for 480 ms it brings neither what was announced nor 30 KB. So whoever holds the leader's link can drop the validator's own packets, and slow each relay to 64 KB a second, or delay it by almost half a second.
That still carries the answers to a few lies. Thousands need megabytes in each round, so those ticks count against the budget for censorship.

**The test.** `TestATunnelThatCannotCarryALaneIsHeldUp` is marked as expected to fail. It plays the rule, and no sockets.

**What was weighed, and not built.**

- A higher floor. When 200 seats fill a gigabit, each has about 300 KB in that time, and a lane needs 2 MB. So any floor that protects a lane lets liars depose a sound leader.
- A floor that rises while the link is idle. A turn is several bursts, each earned by the last, and the path can delay each by less than one lost packet would.
- Stopping the round's clock while a tunnel is behind its account. This looks right, since it charges the delay to the path whatever its size. It needs a bound on what one bad follower, or a liar far away, can then add to the wait.

A second reader did not build the last either. The clock would have to follow the lag of the best majority of followers, or one bad follower could hold it, and a follower that carries no tunnel has no lag to measure.
An account may itself be 480 ms old ([bug 131](bug-131-accounts-that-were-held-back.md)), and a relay can be delayed by that much more.
