# Bug 560: a watcher gave up its missed epochs while their keeper was restarting

**How it showed.** A tester of the clients found it, on real processes. One replica kept everything and four pruned. A watcher that had missed pruned epochs started while that one was down for 3 s.
It took them on the ledger's word, and its feed said `data_loss` until it was restarted.

**The cause.** `client.ErrPruned` speaks only of the replicas within reach. The audit and the replay both took it for final. The validator had the same fault in [bug 342](bug-342-one-short-retention-ended-a-check.md).

**The fix.** The client adds `ErrUnheard` unless every replica has said "pruned". The audit then keeps its checked state and asks again for 30 s. That wait must end, since the watcher is not ready during it.
After that it serves on the ledger's word, and the replay from the genesis goes on asking, with no limit. Nothing waits for the replay.

**The test.** `TestAWatcherChecksTheEpochsThatItMissedOnceTheirKeeperIsBack` failed before. It has a short outage, a long one, and a keeper that never returns.
On real processes the tester's case failed 3 times of 3 before the fix, and passed 3 of 3 after it. With the keeper left down, the watcher was ready after 31 s, followed a new epoch, and closed the gap when the keeper came back.

**What it cost.** If a replica is away and the others have pruned what a watcher missed, the watcher is ready 30 s later than it was.
While that replica stays away, the watcher asks each replica for the first block once in a block time or a second, and answers `unavailable` for the missed epochs where it said `data_loss` or `not_found`.

**What is left** is [bug 563](bug-563-a-long-outage-of-a-keeper-without-the-first-block.md). Also, while the keeper is away, a watcher's feed passes on the other replicas' `out_of_range` for an old cursor, as it did before.
