# Bug 2042: a feed left out a payment, and exited 0

**Found by** the tester of the record, who played this known issue.

**Seen.** While the one replica that kept everything was down, `kestrel feed` listed only what the others kept.

**Cause.** "Pruned everywhere" and "pruned by those that answered" were one answer.

**Fix.** Replicas already tell each other what they keep, so a list now says `older_elsewhere`. If the client finds no replica without it, `kestrel feed` lists what it has and exits 4. A watcher answers an old cursor `unavailable` then, so no exchange gives those events up as a gap.
To fail whenever any replica is silent would have needed no new field, but would have failed on every pruned chain with one replica down.
The first fix said so only of a bare cursor, since one with a stamp fails at an earlier check. A run on real processes showed that.

**Cost.** A watcher's feed from an old cursor waits until that replica is back or replaced.

**Tests.** `TestAFeedThatMayBeCutShortIsNoSuccess`, `TestAReplicaThatStartsKnowsWhatAnAbsentOneKeeps` and `TestAWatcherTellsOfNoGapWhileAReplicaThatKeepsMoreIsAway`.

**TypeScript's** `followFeed` waits while the replica that keeps most is away (`sdk/test/ends.test.js`).
