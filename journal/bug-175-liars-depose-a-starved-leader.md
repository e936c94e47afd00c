# Bug 175: liars can depose a leader that is starved (open)

**How it shows.** Each relay costs the leader a handshake. If seats ask for more at once than it can finish in 2 s, the followers report that their tunnels failed. The leader then makes no tick, and hands over.
It was [first seen](bug-03-a-leader-that-cannot-be-relayed-to.md) with 800 tunnels, and five replicas on four crowded cores. No lie gains a tick by it, and blocks go on, but the wait for a withdrawal grows.

**The cause.** A follower cannot tell a leader that is busy with liars' handshakes from a path that holds back the honest validator's.

**What was weighed, and not built.**

- Waiting longer for a tunnel. The path could then hold back each of the validator's relays for that long while the ticks go on.
- Opening only a few tunnels at a time, and not counting the wait for a turn. The liars would fill that queue, the path would slow each handshake to just under its limit, and the validator would wait with no report at all.

Both trade a late withdrawal for a way to censor. The cause would go if a seat kept one tunnel through each follower for the whole term, and could not make it shake hands again.

**The test.** `TestSeatsThatAllAskForRelaysAtOnceDoNotDeposeAStarvedLeader` is marked as expected to fail. Its replicas take 40 ms over each handshake.
It waits until both followers know one leader, whichever that is by then.
