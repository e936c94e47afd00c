# Bug 175: liars could depose a leader that was starved

**How it showed.** Each relay cost the leader a handshake. If seats asked for more at once than it could finish in 2 s, the followers reported that their tunnels had failed. The leader then made no tick, and handed over.
It was [first seen](bug-03-a-leader-that-cannot-be-relayed-to.md) with 800 tunnels, and five replicas on four crowded cores. No lie gained a tick by it, and blocks went on, but the wait for a withdrawal grew.

**The cause.** A relay could not open without a handshake, seats chose how many were made, and a follower cannot tell a leader that is busy with them from a path that holds back the honest validator's.

**The fix** is in `consensus/trunk.go`. A relay no longer needs a handshake, so nobody has to tell.

- Each replica keeps a *trunk* to each peer: one standing connection, which can carry any number of tunnels as *strands*. Each strand has its own window, so one that is not read holds up no other.
- A tunnel still gets a connection of its own if that opens in time: 400 ms, and one and a half times what the trunk's dial took, up to 1.25 s. Otherwise it takes a strand, and so does each new tunnel to that peer for a minute. The follower logs that.
- Nothing is excused. The 2 s for opening, the 2.5 s for the answer, the accounts and the markers all apply to a strand, from end to end. A call that is refused is a failure as before.
- The leader no longer counts a tunnel that breaks before its follower has sent anything, since that may be a handshake which was given up. If it was not, the follower gets no answer, and reports that.

**The tests.** `TestSeatsThatAllAskForRelaysAtOnceDoNotDeposeAStarvedLeader` lost its mark, and passes unchanged. Its replicas take 40 ms over each handshake.
In `TestSeatsThatKeepTheirRelaysAndAskForMoreDoNotDeposeAStarvedLeader` the seats keep and use 300 relays, and no end counts a failure. `trunk_test.go` also has users who misbehave, a trunk that breaks, and a fuzz test of the frames.
The paths of `TestNoHarmToItsRelaysLetsALeaderTickWithoutTheSeat` harm trunks as they do tunnels, and that test passes unchanged.

On real processes, `tools/peerfaults/deaf-leader path` had a trunk carry the validator through a whole dispute, and the lie gained no tick.

**What it cost.** The protocol `kestrel-tunnels/1`, and eight more connections at each of five replicas. A strand's bytes are copied twice more at each end. While a trunk is missing, a tunnel waits up to 500 ms for it.
A path that only drops new calls no longer deposes a leader, since the validator gets through on a trunk. So the modes of `tools/peerfaults/deaf-leader` that do so now try the trunk, unless they are told to lose the trunks too.

**What is left.** Liars can still have each distant follower begin that much time's handshakes once a minute. Strands share one window of TCP's, which is [bug 321](bug-321-liars-on-a-cold-trunk.md). A starved leader was not tried on real processes.

**What failed.** At first every tunnel waited 1.25 s. On two crowded cores, the strands then missed the rest of the 2 s in one run of ten.

**What was weighed, and not built.**

- Waiting longer for a tunnel. The path could then hold back each of the validator's relays for that long while the ticks go on.
- Opening only a few tunnels at a time, and not counting the wait for a turn. The liars would fill that queue, and the validator would wait with no report at all.
- Using a tunnel's connection again once it has ended. That would pass the first test, but not against liars who keep their relays.
- Putting every relay on the trunk. Liars would then always share the validator's queue.

**The attack on the fix.**

- On crowded cores the test failed, since a follower still began every handshake that it was asked for. That is [bug 320](bug-320-handshakes-that-were-begun-in-vain.md).
- Liars on a new and distant trunk had tunnels fail, over the kernel's own TCP. That is [bug 321](bug-321-liars-on-a-cold-trunk.md).
- A path that drives the seat onto the trunks, and then breaks them at its knock or swallows its backing, deposes the leader as before (`TestNoHarmToItsTrunksLetsALeaderTickWithoutTheSeat`).
  In the first case the tunnel breaks before its first frame, so only the follower reports it. By reading, nothing can have a follower forget such a tunnel: its 2.5 s run on even if its user hangs up, and the leader says no goodbye.
- On real processes, `deaf-leader` held in the modes `path`, `full`, `behind` and `unreached`. In the last two the leader no longer had to give way, or a follower to take a detour.
  With the new argument `trunks` it must: in `behind` the lead moved and the lie gained 9 ticks, and in `unreached` the leader stayed and the lie gained 35, on very crowded cores. After bug 320's fix, under more load still, the lead moved in both, and the lie gained at most one tick. CI now plays those two so.
