# Bug 15: an archive lacked blocks, and reported none

**How it showed.** After a power cut during a refill, an archive could not read 300 of its 1,200 blocks, and after a file was cut short, 594. It said that it lacked none, and `safe-to-stop` goes by that.

**The cause.** What is lacking is worked out from the index. The index could reach the disk before the blocks that it covers, and a start only listed the files.

**The fix.** The blocks are synced before any table of the index is created. A start reads each file's slots, and each round of scrubbing reads them again if the file's size has changed.

**The tests.** `TestAPowerCutWhileAnArchiveIsRefilledLeavesItsBlocksLacking`, `TestAnOldFileOfBlocksThatIsCutShortCountsAsLackingFromTheStart` and
`TestAFileThatIsCutShortWhileTheArchiveRunsIsFoundWithoutReadingItsBlocks`.

**What it cost.** A start reads 60 KiB for each 1,024 blocks: 78 MB for 30 days, and about a gigabyte for each year of `forever`. The time was not measured.

**What was not enough.** Reading the slots alone misses a power cut that keeps a slot and the file's length, but not the block's bytes. A flipped bit is still found only when its block is read or scrubbed.

**The attack on the fix.** Only read. A block whose bytes are wrong, and whose slot and file look whole, still counts as held until it is read or scrubbed.
