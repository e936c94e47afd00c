# Bug 476: blocks that a peer could not read just then passed for pruned

**How it showed.** A tester of the operator's tools found it, on real processes. Two replicas kept every block, and one was emptied. For 3 s the other's reads of one file failed.
The emptied one gave up 1,023 blocks, and said that it was whole. When the other was emptied in its turn, those blocks were gone from all five.

**The cause.** A peer left out each block that it could not read, and ended its answer cleanly. That counted as an answer without the block, and the other peers' floors did the rest.

**The fix.** The answer now ends with an empty frame if it left out a block that the peer has stored: one that is damaged, unreadable or not yet tied to the chain. That peer then counts as not having answered, so nothing is given up. It is still asked for the older blocks.

**The tests.** `TestBlocksThatAPeerCannotReadJustNowAreNotTakenForPruned` failed before the fix, and the tester's script passes with it.
`TestAPeerThatHasLostABlockStillSuppliesTheOlderOnes` and `TestTwoEmptiedArchivesDoNotWaitForEachOther` guard against going too far.

**What it cost.** An emptied replica that would keep a block waits, as a lost disk, until the peer that has damaged it has mended it or given it up. The frame is part of `kestrel-stream/8`.
