# Each move is stored once

**The problem.** With ordinary mixed traffic a replica kept 313 bytes for each move: 162 in blocks and 152 in the index. The move itself has 97. It wrote 870, and the archive took 5.7 µs of a follower's 30. Thirty days at 10,000 a second were 8.1 TB. The target was 160 bytes, and half the writes and the time.

**Where it went.** A block has a move's entry, its message, its charge and later its payout, all in fixed widths. The index had a second copy, of 105 bytes, since a block has one digest and could only be read whole. It also had three Pebble keys for each move, each of which was sorted, flushed and compacted.

**The roofline.** A sender, a salt and most recipients are random: about 60 bytes. Three postings need about 20. Hashing the id and the stored bytes takes about 0.5 µs.

## The options

| option | bytes a move | verdict |
|---|---|---|
| Compress whole blocks, and leave the index | about 240, derived | A miss. |
| Describe moves in the index by account numbers | about 150, derived | The archive would need the ledger to answer, and the right history's. |
| Encode each field of a block anew | about 80 in blocks, derived | Every new kind of move would need a second codec, in the one store that cannot be rebuilt. |
| **Cut the encoded bytes into groups, each compressed and checked by itself** | **95** in blocks | Chosen. It knows only where four lists start, and gives the same bytes back. |
| Keep Pebble's keys for ids and feeds | about 50 in the index, derived | The time would stay. |
| Files of our own for those | about 22 | They would need a manifest, checksums, scrubbing and every test of damage anew. |
| **Sorted lists of postings, which Pebble holds as pages** | **27 to 40** | Chosen. Pebble sees one key for 96 postings, and a block's list is in the batch that covers the block. |

The compressors, on groups of 16 moves, whose columns take 147 bytes a move:

| | bytes | ns a move |
|---|---|---|
| **Snappy, by the package `s2`** | 90.9 | 292 |
| S2 | 90.9 | 305 |
| MinLZ | 91.4 | 287 |
| Snappy, searching harder | 89.3 | 549 |
| Zstandard at its fastest | 85.3 | 2,423 |

A run's lists are merged eight at a time, and all together once the run is full. Pebble compacts after 16 flushes, as before. After 4 it kept 3 bytes less with 20 million moves, and wrote 58 more.

**Old blocks stay as they are.** Writing them again would put the only copy at risk to save room that pruning frees anyway. The index is built again, as at earlier changes of its version, and holds the groups of an unpacked block itself.

## Measured

`BenchmarkMix` stores the mix on 3 million accounts, and checks each lookup. Times are the processor's, on a machine whose load average was over 100. Each column is one run, and they were not taken by turns.

| | before, 12 million | after, 6 million | after, 20 million |
|---|---|---|---|
| bytes kept | 311 | 136 | 131 |
| of which the index | 156 | 40 | 35 |
| bytes written | 586 | 179 | 241 |
| µs to store a move | 10.2 | 3.6 | 4.5 |
| a withdrawal and its payout, µs | 368 | 346 | 257 |
| an unknown id | 286 | 205 | 202 |
| a feed of 10 | 764 | 915 | 892 |
| 100 events of the hottest account | 1,876 | 1,940 | 1,673 |
| a whole block | 5,823 | 8,747 | 7,497 |

Packing gains 60 bytes by itself, and the index 120. The two were built together, so their times were not measured apart. The feeds in that table are from before the last two changes below.

Five real replicas on eight cores took the mix at 10,000 a second for 64 s, with their data in memory. The figures are a follower's, for each move, and the times are from `perf`. The machine was about twice as slow as for the 5.7 µs above.

| | before | after | after, again |
|---|---|---|---|
| bytes in blocks | 160 | 96 | 96 |
| bytes in the index | 150 | 26 | 27 |
| µs in the archive, and in Pebble's flushes and compactions | 9.0 | 3.7 | 4.0 |
| µs in all | 57.9 | 53.4 | 49.4 |
| bytes written to files and sockets | 979 | 665 | 717 |

An earlier pair had its calls refused, by a mistake in the chain's flags. It gave 8.7 and 5.1 µs, of which 1.1 were lookups of the refused moves, and 55.6 and 58.4 in all.

**The writes are not halved.** The archive's own fell by 59% or more. What is left is mostly the consensus log, the snapshots and the sockets, which this change does not touch.

Reads on real processes, with 240,000 moves kept, so that the old index was all in memory. Two clusters ran side by side on three cores, and were asked by turns. The figures are µs at the replica that was asked, in three runs.

| | before | after |
|---|---|---|
| `Withdrawal` | 598, 578, 491 | 534, 530, 519 |
| `Feed` of 10 | 1,033, 1,214, 1,194 | 1,206, 877, 986 |
| `Feed` of 100, of the hottest account | 13,270, 7,417, 9,178 | 11,498, 6,501, 10,482 |
| a receipt | 3,576, 3,137, 3,643 | 2,951, 2,843, 4,074 |

The drill `rot` kept every promise, and its five archives passed the audit. The golden directories of all earlier releases open, and the rolling upgrades from `fb3032d8` pass. The time to build the index again [was measured later](crashing-the-archive-and-the-overlap.md#the-archive).

## What went wrong on the way

- **The first version read more slowly,** which the benchmark hid: there the old index was too large for its cache. On real processes with a small archive, a feed took 18 to 53% longer, and a withdrawal 12 to 30%.
  A cache of the blocks' times and hashes did not show beside the noise, and a feed was still 35 to 65% slower. Seeking once in each list for all three of a feed's terms, and keeping the file open, brought it level.
- **A wrong fear.** Each flush during a merge spans all that the merge has written, so we expected compactions to write that again and again. Pebble cuts a flush where it would overlap much. `BenchmarkLargeMerge` merged 1.7 GB, and wrote 1.25 times that. Ten seconds later 73% of the old lists' room was still in use.
- A block that is pruned and then indexed again leaves each posting twice, where Pebble had written one key over the other. Merges and lookups drop repeats.

## What it costs

- **A move whose block is damaged is `unavailable`** at that replica until the block is mended. The index used to answer for it. "Not found" still rests on the index alone.
- Reading a whole block takes about 0.1 µs more for each move.
- The first start builds the index again, which holds up a rolling upgrade.
- If an operator puts a file of unpacked blocks in place of a packed one, each lookup there reads a whole block until the index is built again.
- The advised disk falls only from 5,000 GB to 4,750, since it is sized for games and for moves that do not compress.

## Tests that changed

| test | change |
|---|---|
| `expectKeys`, in the tests of pruning | It also wants exactly the kept runs' postings, once the merger has caught up. |
| `history.stored`, and `TestATableOfTheSameSizeHidesNoWithdrawal` | They wait for the merger after each block, so that their files do not depend on scheduling. |
| `TestAKeyWithTheSameStartOfAnIdFindsNoOtherMove` | It plants a posting, and not a key. |
| `TestTheHealthIsKnownWhileTheIndexCannotBeWritten` | It fills Pebble's memory with nine values, and not four, since its blocks no longer do. It still fails unless the index stalls. |
| `TestADiskWithRoomIsNotRationed` | A disk of 4,600 GB is rationed with 3,040 used, where the row had 2,800, since less is kept for rations. |
| the tests of the advised disks | They use 4,750 and 880 GB, in place of 5,000 and 1,050. |
