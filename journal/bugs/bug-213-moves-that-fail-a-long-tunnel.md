# Bug 213: a seat's moves could have a long tunnel fail

**How it showed.** By reading the fix for [bug 65](bug-65-a-relay-that-is-only-slowed.md), and then on a simulated clock. Through a sound follower 300 ms away, a turn of 22 proofs had its tunnel fail.
With TCP's slow start in the simulation, 86 proofs did so at 140 ms. Three such failures stop the ticks, and have the leader hand over. That step was not run, and nor were real processes.

**The cause.** What a tunnel cost grew with the turn, which a seat chooses, and the limit on that cost did not.

**The fix** is in `round/lag.go`. Distance and slowness are now judged apart.

- A tunnel is *too far* if even its quickest marker takes over 500 ms. The first of a turn has none of the turn's answers before it, so a seat has no say in that.
- It is *too slow* if it has cost over 1 s for each trip that the turn has earned, up to 4 s. Late answers to the turn before count as this one's, since markers wait behind them too.
- The cost is summed flight by flight. Before, the one slowest marker counted for every trip.

Whatever is not reported is still given back, so no lie gains a tick.

**The tests.** `TestASeatsMovesCannotHaveADistantFollowersTunnelFail` lost its mark, and passes unchanged. `TestNoTurnHasASoundTunnelFailThoughTCPIsSlowToStart` plays turns of up to a lane, at up to 300 ms, on a connection that is new.
Both failed before. The 504 harmed paths of `TestATunnelThatCannotCarryALaneIsHeldUp` pass unchanged.

**What it cost.** A path that slows a large turn is reported after up to 4 s, where it was 1 s, and below that limit it can lengthen each such round unreported. No tick is made meanwhile.
A liar behind a distant follower can have a round wait for up to twice the limit, for the price of 22 proofs. He used to have the tunnel fail instead. That is part of [bug 212](bug-212-liars-who-spend-moves-at-a-far-follower.md).

**What is left.** Beyond 300 ms, a new connection may really need more than 4 s for most of a lane, and it then fails like any slow path.
The accounts' own floor, of 30 KB in 480 ms, was not simulated at a distance, and no real processes had distant replicas.

**The attack on the fix.** Only read. A larger turn or a backlog raises only the limit at which a tunnel is reported, and what is not reported is given back, so no way to gain a tick was found. The accounts' floor does fail on a [shared, distant trunk](bug-321-liars-on-a-cold-trunk.md).
