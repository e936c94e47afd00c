# Bug 411: a replica that could not reach the leader never passed its gate

**How it showed.** A tester of the ledger broke the one link between a follower and the leader, and restarted that follower on its own disk. Its gate stayed shut, though the four others served.
`/readyz` said that it was "fetching what it must hold besides its log", and it lacked nothing. When the leader and one more then died, three replicas that reached each other made no block.

**The cause.** Only the leader's own report named a `Rejoin`, so the [warm exit](../boot-gate.md) needed that link, and the cold exit needs every link. The leader had no reason to hand over.
The reason was false because it was given whenever the gate was held, even before there was a goal to fetch anything for.

**The fix.** Once a peer has been silent for an election's timeout, and a majority have reported as running, the replica sends those a *plea*. A follower passes it to the leader, which treats it as it does a probe.
When the `Rejoin` is committed, the leader's *grant* comes back the same way, and the replica fetches the log from that follower. See [plea.go](../../internal/replica/consensus/rejoin.go).
Until there is a goal, `/readyz` says that it takes a leader, and which replicas do not answer.

**Why it is as safe.** The goal is the same entry, with this boot's nonce, committed by the same leader in its own term. Any log that holds that entry agrees with the leader's up to it.
A grant counts only in the round that asked for it, and only beside a majority of reports that came directly, so the rosters are learnt as before. It names the leader's certificate, and is dropped if that is known to be replaced.
[The model](../../proofs/gate.pml) has both carried steps.

**The tests.** `TestAReplicaThatCannotReachTheLeaderPassesItsGate` fails without the plea. `TestAGrantCountsOnlyWhereTheLeadersReportWould` and `TestNoGrantComesBeforeTheRejoinIsCommitted` hold the rules above, and the second the true reason.
On real processes the gate now opens within seconds, and the three that are left make 25 blocks in 10 s, where they made none.

**What it cost.** Two kinds of message, so the replicas' protocol is `kestrel-stream/7`. While a replica pleads, each follower carries three small messages more in each tick.
The replica has its vote back, but serves no client until it reaches a leader, just as if it had not restarted.

**What was not done.** A leader that handed over would cost an election, and one replica with a bad link could cause those again and again.
Carrying whole reports would let one peer speak for several. A plea takes one hop, so the replica must reach a follower that reaches the leader; of any three running others, one does.
