# Bug 3360: a vote that the ledger refused kept out the true one

**Found by** asking which votes a replica pools and the ledger then refuses. It was played in the simulated cluster, and not on real processes.

**How it showed.** The honest seat had four sound paths. On the fifth, to the leader, a connection had brought one vote on the pending epoch and on a later one that had not closed, and then nothing more.
The leader pooled that vote in every call, and the ledger refused it every time. The true vote found its slot taken, every block was a tick, and the seat's bucket drained.
Once it is empty, the other seats can settle a lie on the next epoch by keeping out one claim.

An honest validator signs such a vote after a restore, while it still believes the lost blocks, or on a head from a replica's replaced key. A vote that begins after the oldest pending epoch does the same.
Against a prompt seat it works only until the next close, so the chain must be quiet, or the liars must fill its inboxes themselves. Against a slow seat, whose votes are all short, a busy chain will do.

**Cause.** A call can check only the epochs that it lists, but a vote may pass them, since a signature cannot be cut short. Such a vote shared a slot with those that had been checked.
The model took on trust that whatever fills a seat's slot reaches the ledger.

| option | verdict |
|---|---|
| Pool no vote that the call cannot check. | A seat with an empty bucket gets back by voting on confirmed epochs, and a vote that is just ahead of a slow round would wait for the next. |
| Forget a connection's vote once the ledger has refused it. | A follower sees no refusal, and whoever has held back several votes could give one in each call. |
| Close a connection that has gone quiet. | Whoever holds the path also chooses when it delivers. |
| **A third slot, for the votes that the call cannot check.** | Chosen. The other two then hold only votes that fit the ledger, and all that was pooled before still is. |

A replica also takes one vote of each sort in a round. Otherwise the unchecked one would use up the seat's one check.

**Price.** Liars can flood three votes in a call, and not two. The estimate of slow blocks rises from 76 to 77, and the sum from 369 to 370. The promise stays at 700, with no block to spare.

**Tests.** `TestAVoteThatTheLedgerRefusesKeepsOutNoOther` failed before. `TestAVoteThatTheCallCannotCheckKeepsOutNoOther` has each shape of vote, and `proofs/votes` plants the error.
