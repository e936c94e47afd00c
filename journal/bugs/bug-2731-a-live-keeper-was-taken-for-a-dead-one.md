# Bug 2731: a watcher took a live keeper for a dead one

**Found by** the tester of the clients' fixes. The fix of [bug 2661](bug-2661-one-dead-replica-stopped-deposits.md) had left it.

**How it showed.** One live replica kept 40 s, and the rest 5 s. All had pruned block 1, and a short one was dead. A wiped watcher stayed `checking`, so deposits were refused.

**Cause.** The short replicas said `older_elsewhere` of the live keeper, and the watcher took that to mean the dead replica.

**Fix.** It also gives the epoch up if one replica knows that no peer keeps more than itself, and the lowest floor of all that answer is above the epoch's first block.

**Not chosen.** Going by the answer with the lowest floor alone. A keeper that has just come back knows of no better one, and still has the blocks.

**Cost.** One more call after such a try. A feed's floor lies a little above the archive's. So a keeper that comes back between the try and the question is passed over if the epoch begins between its two floors. That became [bug 2800](bug-2800-a-keeper-came-back-too-late.md).

**Test.** `TestAWatcherWaitsForNoDeadReplicaOnceTheLongestKeeperHasPruned` failed before. In the tester's case all three deposits now exit 0.
