# Bug 402: an upgrade that made the retention longer left all five replicas lost

**How it showed.** A tester of the operator's tools found it, on real processes. A chain that `a70a977` had pruned was started on this release with `forever`. All five replicas lacked 1,023 blocks that nobody had.

**The cause.** The fix of [bug 34](bug-34-longer-retention-and-outage.md) rests on a note that the older release never wrote, and a missing note was read as "nothing was pruned".

**The fix.** An archive with no note looks at its files. If the oldest begins after block 1 and not after a snapshot, and the index covers nothing before it, the earlier ones count as pruned. A file that was lost is still covered by the index.
As before, a block is forgone only once every peer has answered without it.

**The test.** `TestAnArchiveWithNoNoteTellsFromItsFilesWhatItHasPruned` failed before. The tester's script passes.

**What it cost.** It caused [bug 429](bug-429-a-refill-passed-for-pruning.md). If all five replicas lose their oldest file, one that has neither a note nor an index of it still takes it for pruned at its next start. The others go on reporting the loss.
