# Bug 98: a thin link was full before the gate opened

**Part of this bug is open.**

**How it showed.** In the outside check, a wiped replica behind 2 Mbit/s had copied the state, and then waited for reports until the link was mended.

**The causes** are two. Each query at any replica makes a heartbeat, which holds the roster. Those queued without end before the leader's reports.
And the leader's [probes](bug-05-floods-that-no-counter-showed.md) take over 1 Mbit/s of each follower's link, whether or not they come back.

**The fix** is for the first. A peer that does not answer is sent one heartbeat in each tick. Of the heartbeats that wait in a stream, only the newest is sent. Its answer confirms all the barriers before it.

**The tests.** `TestQueriesElsewhereDoNotFillTheLinkToAReplicaWhoseGateIsShut` and `TestOnlyTheNewestOfTheHeartbeatsThatWaitIsSent`. On real processes, with 2 Mbit/s, 630 queries a second elsewhere
and a state to copy, the gate was still shut after 55 s before the fix, and opened in 5 s after it. That is one run of each. The outside check was not run again.

**What it cost.** A barrier that needs a follower which has just come back can wait one tick longer.

**What is open.** The probes fill a link of 1 Mbit/s, on which a gate took 14 and 28 s to open with almost nothing to fetch. `TestProbesLeaveRoomOnAFollowersThinLink` is marked as expected to fail.
To probe a lossy peer less would let a flood hide between the probes, so that needs an argument of its own.
Once its gate is open, a replica answers heartbeats, and so is sent as many as its link will take. In these runs it then did not serve, and with a log of two entries it had to copy a state again.
