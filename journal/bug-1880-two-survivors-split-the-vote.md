# Bug 1880: two survivors that stood in one tick split the vote

**Seen.** `TestEachEnvelopeOfABatchIsAnsweredByItselfThoughTheLeaderDies` failed twice in whole runs, with gaps of 4.6 and 4.0 s between blocks. Its limit is 3.9.

**Cause,** from the code and the terms in the logs. Raft draws a timeout from only ten ticks. Two replicas that stand in the same tick with equal logs grant each other's pre-vote, and each then votes for itself.
Simulated replicas tick together, so real ones probably tie less often.

**Fix.** In the tick in which it stood, a replica ignores such a request from a higher place. That only drops a message, and changes no timeout.

| | runs | failures | the last leader's term: 2 | 3 | 4 or 5 |
|---|---|---|---|---|---|
| before | 438 | 3 | 173 | 247 | 18 |
| after | 153 | 0 | 88 | 65 | 0 |

A replica that grants a pre-vote just before it stands can still tie, so a gap under 4 s is likely, and not certain.
