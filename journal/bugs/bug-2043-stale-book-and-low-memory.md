# Bug 2043: `Status` gave too low a `reference_blocks`, and `Book` a lost balance

**Found by** the testers of the ledger and of the record.

**Seen.** With three long retentions and two short, 10 of 3,293 answers of `Status` were too low. For 0.2 s after a restore, a provider's `Book` gave a balance that the chain did not have.

**`Status`** counted a peer that it had not heard as keeping nothing, and waited for only two. Peers now pass on what they have heard, after their own figure, which older replicas do not read.
A replica waits until no further peer could change the answer. That can cost one call's patience after a start, after which a majority's word must do, as it must among older peers.
`TestAReplicaThatStartsKnowsWhatAnAbsentOneKeeps` got 200 blocks for 51,840,001 before. It passes without the waiting, so `TestTheStatedMemoryWaitsForEachPeerThatCouldChangeIt` covers that.

**The provider's `Book`** gave its last view without asking whether that block still stood. It now asks, as a watcher's other calls do. If the ledger does not vouch for the block, `height` is 0, it is not buying, and the sums are not known.
Each call costs one shared question to the ledger, and waits up to two blocks while that is down. `TestABookGivesNoBalanceThatARestoreHasUndone` covers it.

Neither was replayed on real processes.
