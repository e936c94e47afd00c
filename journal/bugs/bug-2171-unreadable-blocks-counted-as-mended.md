# Bug 2171: blocks that could not be read counted as mended

**Found by** the tester of the operator's tools, with `unreadable-blocks-sound.sh`.

**How it showed.** Every read of one file of blocks gave EIO, while writes succeeded. Each scrub fetched its 1,023 blocks, appended them, and called the disk whole. `safe-to-stop` then let the only other copy be wiped. The file also grew by its first size in each round.

**The cause.** A peer's block counted as mended once it was written.

**The fix** (`archive/faulty.go`). The block is read back, and stays lacking if that fails. Each try adds a block to the file, so the pause between tries at that file doubles, from 1 s to 10 minutes. A disk that recovers need not wait, since what is stored is read before any peer is asked.
The file is not replaced: it may be the last copy of some block, and its disk may recover.

**What it costs.** One more read and hash of each fetched block. That was not timed.

**What it cannot see.** The kernel may answer the read from its cache. A medium that has dropped the write is then found by a later scrub, as for new blocks and parts.

**The test** is `TestBlocksThatCannotBeReadBackStayLacking`. Before, the archive lacked 0 blocks, and the file had doubled.

**On real processes** the script exits 0: the replica lacks 1,023 blocks, `safe-to-stop` refuses, and the file has grown by 1,672 bytes.
