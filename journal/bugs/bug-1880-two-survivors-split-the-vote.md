# Bug 1880: two survivors that stood in one tick split the vote

**Seen.** `TestEachEnvelopeOfABatchIsAnsweredByItselfThoughTheLeaderDies` failed twice in whole runs, with gaps of 4.6 and 4.0 s between blocks. Its limit is 3.9.

**Cause,** from the code and the terms in the logs. Raft draws a timeout from only ten ticks. Two replicas that stand in the same tick with equal logs grant each other's pre-vote, and each then votes for itself.
Simulated replicas tick together, so real ones probably tie less often.

**Fix.** In the tick in which it stood, a replica ignores such a request from a higher place. That only drops a message, and changes no timeout.

| | runs | failures | the last leader's term: 2 | 3 | 4 or 5 |
|---|---|---|---|---|---|
| before | 438 | 3 | 173 | 247 | 18 |
| after | 153 | 0 | 88 | 65 | 0 |

## The rest of it

A replica that granted a pre-vote just before it stood could still tie. And one that asked a moment before the others had given up on the leader was ignored. Raft answers both with a whole new timeout, of up to 1.5 s.

| option | verdict |
|---|---|
| A replica that has granted a pre-vote does not stand for a while. | With unequal delays two can still get a majority of pre-votes each. |
| It grants only one pre-vote at a time. | Then the pre-vote splits instead. |
| **Let it fail, and stand again after three ticks.** | Chosen, in `consensus/election.go`. Rivals hear each other's requests, so only the best does, and it cannot tie. |

A first version repeated every request after three ticks. `TestReplicasWhoseLinksAreAllSlowerThanTheTimeoutKeepALeader` showed that this unsettles slow links. Now only the first request after a leader's loss is repeated, and the wait after a split grows with the time that the election took.

**Cost.** A candidate whose votes are just slow may hold one needless election.

**Tests.** `TestASplitVoteCostsNoSecondTimeout` and `TestACandidateThatAskedAMomentTooSoonCostsNoSecondTimeout` deliver each message by hand. Both failed before.
On real processes, 40 deaths of a leader showed no split before or after, and cost 0.8 to 1.4 s either way.
