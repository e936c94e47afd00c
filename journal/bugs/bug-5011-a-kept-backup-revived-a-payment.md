# Bug 5011: a kept backup called a lost payment final

**How it showed.** A model's test of the operator's tools found it, on real processes. After a restore with no flag, the old backup was restored on one replica, to serve blocks that the others had pruned. `kestrel status` called a lost $77 final, and its retry paid nothing.

**The cause.** A replica doubted its old blocks only if the era had changed. Below a gap it indexed whatever it found, and so it did with one file of a backup, or with a peer's block.

**The fix.** The gate learns whether the peer's state extends the replica's own. If that is not known, the index is built again. A block to which no hash leads is taken only if the record of runs has it, and is not given up while that record is still on its way. See [the design](../lost-histories.md).

**The test.** `TestBelowAGapOnlyTheBlocksOfThisHistoryAreTaken` failed before, with a whole backup and with one file. It also wants the last block that stands to be served.

**What it cost.** Blocks below a gap that the record does not reach are no longer served.
