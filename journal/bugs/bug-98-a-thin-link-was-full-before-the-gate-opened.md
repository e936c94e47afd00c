# Bug 98: a thin link was full before the gate opened

**How it showed.** In the outside check, a wiped replica behind 2 Mbit/s had copied the state, and then waited for reports until the link was mended.

**The causes** are two. Each query at any replica makes a heartbeat, which holds the roster. Those queued without end before the leader's reports.
And the leader's [probes](bug-05-floods-that-no-counter-showed.md) took over 1 Mbit/s of each follower's link, whether or not they came back.

**The fix.** Both a barrier and a tick need only a majority, so a follower that cannot keep up is spared while enough others can.

- A peer that does not answer is sent one heartbeat in each tick. So is one that has fallen 16 barriers behind, for the next 8 s. Of the heartbeats that wait in a stream, only the newest is sent.
- A follower whose probes are lost, or wait 50 ms in a queue, *rests*: it is probed four times a second. It is tried again after 6 s, then 24 s, and so on up to 2 minutes, and at once if the clock slows.

**Why no flood gains a tick.** A follower that rests counts as lost, and goes on doing so until it has been probed at the full rate for the whole 6 s that a verdict looks back.
So each follower that counts is judged on as many probes as before, and there are no more of them. One that has restarted or was paused is judged afresh, as it was before.

**The tests.** `TestProbesLeaveRoomOnAFollowersThinLink` passes unchanged, but only because a peer whose card has not been read is now probed seldom. `TestFollowersOnThinLinksAreSparedAndCostNoTick`
shows the rest itself, and `TestNoFloodHidesBetweenTheProbesOfFollowersThatRest` its safety. For heartbeats there are `TestQueriesElsewhereDoNotFillTheLinkToAFollowerThatIsSlowToAnswer`,
`TestQueriesElsewhereDoNotFillTheLinkToAReplicaWhoseGateIsShut` and `TestOnlyTheNewestOfTheHeartbeatsThatWaitIsSent`.
`tools/peerfaults/thin-link` wipes a real replica behind 1 Mbit/s. Before the fix its gate was still shut after 45 s. After it the replica was sound in 4 s, or in 9 to 17 s on crowded cores, and then answered every query.
In the outside check's `slow_refill`, behind 2 Mbit/s, the gate opened after 5 s and 27 s, and every rule held. An earlier run, whose three cores also played two floods, broke P4.

**What it cost.** If a follower fails while another rests, and the rest are too few, there is no tick for 6 s. A barrier that needs a follower which was spared can wait up to three ticks of Raft's. No format changed.

**What failed.** One heartbeat at a time, each sent when the last was answered, still filled a thin link that was short. Rests of a fixed 6 s left a link of 1 Mbit/s full for a quarter of the time.

**What is left.** The slow probes between all pairs still take 0.35 Mbit/s, and in that script the link carries 0.85 in all. A thin follower that a majority cannot do without is not spared.

**The attack on the fix.** This was only read, and no way to gain a tick was found. A follower that rests counts as lost, and is judged afresh only if it restarts, moves, or says under its peer's key that it was paused.
The reproduction is as strict as it was. The tests of heartbeats and of probes passed three times under the race detector.
