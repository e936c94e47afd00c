# Bug 31: a leader that could not dial recorded no state, and a follower that could not forward held its callers

**How it showed.** A leader that could open no new connection never learnt who held a state, so no later epoch closed (`tools/peerfaults/no-new-calls`).
A follower that heard its leader and could not forward left 7 withdrawals of 20 with no answer in 80 s (`heartbeats-only follower`). All five said `ready`.

**The cause** is that of [bug 3](bug-03-a-leader-that-cannot-be-relayed-to.md). Readiness followed from barriers, which travel on Raft's streams. Every other failure was retried in silence.

**The fix.** A follower whose attempts to forward have failed for 2 s is cut off (`cutoff.go`). It is not ready, turns away those who wait and those who come, and tells its leader.
It is back once a stream has lasted 4 s, since a path that loses only large packets lets each new stream open. It still relays seats meanwhile, or the leader would never hear that relays fail.
A leader hands over after 4 s in which no majority can forward to it, or answers when it asks who holds a state.

**The tests.** `TestAClientLeavesAFollowerThatCannotForward`, `TestAStateThatAllFiveHoldIsRecordedThoughTheLeaderCannotAskThem` and the two scripts are the reproductions.
`TestAFollowerThatCannotForwardSaysSoUntilItCan` and `TestALeaderThatNoFollowerCanForwardToHandsOver` are new.

**What it cost.** A follower stays unready for 4 s after its link is mended. A caller that knows only that replica gets `unavailable` meanwhile.

**What failed.** The first form took any end of file for the leader's answer. A handshake that the path cuts short ends in one too, so that follower would never have been cut off.

**What is left.** A follower that cannot fetch from the other followers, and can reach its leader, stays ready. It gets all that it needs from the leader.

**The attack on the fix.** It was only read. Followers that are behind, or heard late, still count among those that can forward. That can keep a leader which two followers cannot forward to, but callers can still bring their moves to the leader itself.
Later two half-working paths were tried on real processes: a follower's forwarding passed for 0.3 s in each 5 s, or at two packets a second. Both times it said that it could not forward, and 20 callers that were given it first, and the leader next, were answered within 4 s.
