# Bug 681: five seconds between two blocks, on slow disks

**How it showed.** In `dawdle` every flush took 450 ms, and each block held about 2.4 MB of proofs. Blocks 130 and 146 came 5.5 and 5.0 s after their parents, where the scenario allows 3 s. Every promise held. Relays had it too.

**The cause.** By default Pebble stops all writes while two memtables are full, and splits each into tables of 2 MB, with a flush for each. The log's memtables have 32 MB, so that could take sixteen flushes.
When the log drops old entries it asks for a new memtable, and so waited for the last. We first suspected the archive's index and the snapshots.

**The fix** is two options: four memtables may be full, and a table may hold a whole one. That costs up to 64 MB more while a disk is slow. `TestNoLargeBlockWaitsForTheLogsTables` failed before.

A short form of `dawdle` then had no gap over 2.75 s while blocks were large. It had gaps of 3.3 and 4.0 s between empty blocks later, while compilers and other drills shared its four cores. Those were not traced, and the full `dawdle` has not been played since.

**The second cause.** The write that begins a new memtable waited for three flushes: a mark at the old write-ahead log's end, the directory, and its own. That was 1.35 s here, for about one large block in thirteen.

| option | why not |
|---|---|
| Flush the three side by side. | After a power cut Pebble takes a log without its mark, before a newer one, for damage. |
| Begin the new log between two blocks. | It hides the wait only while three flushes fit in a block's time. Pebble's first memtables are also too small for any large block. |
| A log of our own. | It would write half the bytes, but it changes the stored format, and an earlier release would take it for a lost disk. |

We had taken the first objection for a law. But the mark is needed only because Pebble uses old files again, so that stale records follow the last good one. A file that simply ends is read as whole.
So [the log's disk](../../internal/sys/storage/wal.go) uses no file again, leaves the mark out, and flushes a new log's name side by side with its first record. Earlier releases read these files.

`TestALargeBlockWaitsForOneFlushOfTheLog` failed before, and is unchanged. `TestEveryBlockIsDurableAfterTheTimeOfOneFlush` also counts the directory, and cuts the power after each block. If a later Pebble writes another mark, it is stored and flushed as before, and both tests say so.

**A full block on long, lossy links** seemed to take 3 s. Raft's streams have BBR since bug 804, and that machine's default was BBR anyway. So that is not the cause, and we have not found it.
