# Bug 15: an archive lacked blocks, and reported none

**How it showed.** After a power cut during a refill, an archive could not read 300 of its 1,200 blocks, and after a file was cut short, 594. It said that it lacked none, and `safe-to-stop` goes by that.

**The cause.** What is lacking is worked out from the index. The index could reach the disk before the blocks that it covers, and a start only listed the files.

**The fix.** The blocks are synced before any table of the index is created. A start reads each file's slots, and each round of scrubbing reads them again if the file's size has changed.

**The tests.** `TestAPowerCutWhileAnArchiveIsRefilledLeavesItsBlocksLacking`, `TestAnOldFileOfBlocksThatIsCutShortCountsAsLackingFromTheStart` and
`TestAFileThatIsCutShortWhileTheArchiveRunsIsFoundWithoutReadingItsBlocks`.

**What it cost.** A start reads 60 KiB for each 1,024 blocks: 78 MB for 30 days, and about a gigabyte for each year of `forever`. The time was not measured.

**What was not enough.** Reading the slots alone misses a power cut that keeps a slot and the file's length, but not the block's bytes. A flipped bit is still found only when its block is read or scrubbed.

**The attack on the fix.** It held on five real processes. The power of one replica's ext4 was cut at six moments of a refill, and its old blocks equalled a peer's each time that `safe-to-stop` next agreed.
With an old file cut short, cut within its slots, or given a hole on all five stopped replicas, each counted as lost by the time that all were ready. A file that is cut while they run is found only at the next round of scrubbing, and `safe-to-stop` agreed until then.
In a larger archive, a block whose bytes are wrong, and whose slot and file look whole, counts as held until it is read or scrubbed.
