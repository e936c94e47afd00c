# Bug 65: a relay that was only slowed was not reported

**How it showed.** By reading the fix for [bug 3](bug-03-a-leader-that-cannot-be-relayed-to.md). Later, on real processes with blocks of 250 ms, relays were slowed to 150 KB a second beside 1,000 lies (`tools/peerfaults/deaf-leader slow`).
The leader noticed nothing, and a lie gained 76 ticks. With the fix the best lie gained 6, and the leader handed over. No theft was shown: our three cores could not play 3,000 lies. The script only prints those totals, and is not in CI.

**The cause.** A tunnel counted as held up only if for 480 ms it brought neither what was announced nor 30 KB. So whoever held the leader's link could drop the validator's own packets, and slow each relay to 64 KB a second, or delay it by almost half a second.
That still carries the answers to a few lies. Thousands need megabytes in each round. Any such floor leaves a gap, because the round's clock ran on whatever the tunnel did.

**The fix** is in `round/lag.go` and `consensus/marker.go`. A delay is now either given back or reported.

- While a relayed seat has moves to give, the leader sends one marker after another through its tunnel. The follower sends each back behind all that it has from the seat. They share a stream with the seat's bytes, so a path cannot pass the one and hold the other.
- The round waits for that turn for as long as the tunnel may have cost it: twice its slowest marker for each round trip, and no more than all markers took. A seat's own distance or silence adds nothing, and only real moves and their copies earn more trips.
- If the cost passes 1 s, the tunnel has failed. It then counts against its follower like any other, and the follower [takes a detour](bug-143-followers-that-were-never-asked.md).
- Markers are timed by the round's clock, which stands while the leader is slow or its link is full. The limit also grows with the answers that come meanwhile. So liars who load a link do not make tunnels fail.

**The tests.** `TestATunnelThatCannotCarryALaneIsHeldUp` plays 504 paths and loads on a simulated clock. It [replaces](../changed-tests.md) the test of that name. `TestALeaderWaitsForARelayThatIsOnlyDelayed` has five replicas and real tunnels:
the claim came after 55 ticks without the fix, and after 1 with it. `TestASilentLiarGainsLittleFromItsTunnel` and `TestLiarsWhoFillAFollowersLinkCannotHaveItsTunnelsFail` are the bounds.

**What it cost.** Two frames of five bytes in each sweep of a relayed turn, in `kestrel-tunnel/4`.
A liar who plays through a follower and stays silent lengthens a round by twice that follower's round trip to the leader, less [the turn's spare time](bug-180-a-silent-liar-at-a-far-follower.md). One who spends real moves, at a follower that is just within the limit, adds up to 2 s, and 160 ms for each MB of answers.
The allowance for slow blocks in the promised wait does not count any of this. It is nothing where a marker is back within a sweep, and was not measured on distant replicas.
A follower more than 520 ms from its leader fails at any relayed turn that is left unfinished. One more than about 170 ms away can fail at a turn that carries most of a lane. Where three are that far, liars can spend moves to have the leader hand over.

**What failed,** on paper.

- A higher floor. When 200 seats fill a gigabit, each has about 300 KB in 480 ms, and a lane needs 2 MB. So any floor that protects a lane lets liars depose a sound leader.
- A floor that rises while the link is idle. A turn is several bursts, each earned by the last, and the path can delay each by less than one lost packet would.
- Stopping the clock while a tunnel is behind its account. An account may itself be 480 ms old ([bug 131](bug-131-accounts-that-were-held-back.md)), and a relay can be delayed by that much unseen.
- Stopping the clock whenever a marker is away. One always is, so a silent liar at any distant follower would all but stop the ticks.

**What is left.** A marker that is back within a sweep counts as no lag, so a path can take 20 ms from each trip. The first leg of a detour is not timed, since one slow follower could then have every other's way fail. Nor is a follower's own loop.

**The attack on the fix.** By reading, no way was found to slow a turn's bytes and not its markers. The costs above were then simulated, and did break the promised wait: see bug 180, which is fixed,
and [bug 212](bug-212-liars-who-spend-moves-at-a-far-follower.md), which is open. The fix for [bug 213](bug-213-moves-that-fail-a-long-tunnel.md) has since changed the limit and how trips are counted.
A later attack found that a path could hide delay between two markers, which is [bug 250](bug-250-delay-hidden-between-markers.md).
