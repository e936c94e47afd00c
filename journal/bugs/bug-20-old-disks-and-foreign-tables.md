# Bug 20: an old disk, or another replica's table, was believed

**How it showed.** A disk from before `--accept-loss-after` was put back. It denied a saved payment, and confirmed one that was in no block. A table of the same name and size from another replica's index hid a withdrawal.

**The cause.** Blocks and tables were checked against themselves, and not against the chain. Raft could not notice either, since the ledger went on in a term that the lost logs may also have used.

**The fix.**

- An accepted loss starts a new *era* of terms (`consensus/era.go`). An old log then shares no position beyond the loss, and can win no election.
- A replica that takes a snapshot of another era drops its index and its caches, and notes the snapshot's head as an *anchor*. Below that it believes a block, its own or a peer's, only when the hashes lead to it (`archive/tie.go`).
- The index holds each block's hash and its parent's. So one old file of blocks, or an old index, is noticed too.
- Each index draws a salt, without which its tables are noise.

**The tests.** `TestADiskFromBeforeAnAcceptedLossGivesNoWrongAnswer`, `TestATableOfTheSameNameAndSizeFromAnotherReplicaHidesNoWithdrawal`, both `tie_test.go`, and `era_test.go`.

**What it cost.** The index is version 8, with 64 more bytes for each block, and reading a block takes one lookup in it. A disk from before a loss builds its index again, waits until the new chain is longer than
its own, and gives up old blocks beyond a gap that no peer can fill. Terms become large.

**What was not enough.** The trial checked each fetched block's parent. That finds the old blocks only when the refill reaches them, which is after the replica has begun to answer, and never across a gap.
Checking inside `addToIndex` hung a test that indexes a block from within a read, so the check is beside it.

**The attack on the fix.** It broke, on real processes: the old disk gave its blocks to another replica that was refilling ([bug 115](bug-115-a-refill-from-an-old-disk.md)). While it waited, it said that it was "fetching entries 175 to 37",
and now says why it waits. `TestNothingInMemoryOutlastsAnAcceptedLoss` is new, and fails if the inboxes and caches are not cleared.
