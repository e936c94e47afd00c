# Filters for references

**The problem.** The replica that takes in a move with a reference must show that no kept block has it. That took a read in every [run](index-in-runs.md) of the index: 94 µs with 12 million moves kept, and 287 with 24 million. The target was that such a move costs at most 1.3 times a plain one, once 100 million are kept.

## The options

| option | result |
|---|---|
| Pebble's own filters | Not built. They live in its cache, and once they outgrow that, a lookup reads a table's whole filter. |
| A table in memory of 8 bytes for each reference | 800 MB for 100 million, derived. |
| One list for all runs | One read for each new reference, which took 12 to 60 µs here, and pruning would write it all again. |
| [Lists of postings](moves-stored-once.md) alone | A read in each of about 25 lists. An unknown id, which has no filter, takes 1,547 µs at this size. |
| **A Bloom filter in memory for each list** | Chosen. |

A filter keeps a reference's eight bits in one cache line. It is never stored: the merger makes it from the list, after a merge or a start. Until then the list is read, so no answer depends on a filter being there. A list that yields fewer references than the contents say counts as damage.

## Measured

`BenchmarkNewReference -millions 100` makes only the postings, as 16 full runs and 9 small lists, and looks for new references. Each row is one run on a crowded machine, in processor time. The machine was less crowded for the last, so part of that gain may be noise.

| | µs a lookup | filters, MB |
|---|---|---|
| 12 bits for each reference | 22.5 | 150 |
| 16 bits | 15.4 | 200 |
| **16 bits, with all lines found before any is read** | **4.7** | 200 |

**A wrong guess.** We took the false positives for the whole cost, and sized the filters for that. Three quarters of the 15 µs were 25 misses of the processor's caches, one after another.

`BenchmarkMix -millions 100 -named -index-only` stored 100 million whole moves, and deleted old files of blocks to spare the disk. That was with the first row's filters. It ended with 16 runs, 47 bytes of index for each move, and 152 MB more on the heap.
A new reference took 28 µs, a used one 179, and storing a move 6.3, where a plain one takes 4.5 with 20 million kept. The old index was not run at this size, which would take 21 GB.

Five real replicas took the mix at 10,000 a second for 64 s, from an empty archive, and with the first row's filters. Each figure is one run, in µs for each move.

| | plain | with a reference | ratio |
|---|---|---|---|
| before, the leader | 78.5 | 95.7 | 1.22 |
| before, a follower | 57.9 | 72.1 | 1.25 |
| after, the leader | 74.6 | 80.2 | 1.08 |
| after, a follower | 53.4 | 55.8 | 1.04 |

An earlier pair, whose calls were refused, gave 1.10 and 1.13. Two later pairs had the last row's filters, at 6,000 a second on three overloaded cores. They gave 1.05 and 1.01 at the leader, and 0.94 and 1.13 at a follower. In the last of those runs 3% of the load's moves ended in an error, whose cause was not recorded.

**The ratio at 100 million is derived, and not measured on real replicas.** Each replica looks up a fifth of the references, which adds at most 0.9 µs a move. Deeper merges add at most 1.8. On top of the last two rows that is 1.11 and 1.10, or 1.14 and 1.17 on top of the earlier pair.

## Memory, and what lies beyond

Filters take 2 bytes for each reference, and the collector may let the heap grow by as much again. They stop at 512 MiB, which is 268 million references, or 103 a second for 30 days.
Beyond that the largest lists go without, and each of those costs a read. At 10,000 references a second for 30 days nearly all of about 17 full runs would, which is about 1 ms for each new reference from the page cache, and more from a disk. That is derived, and is the next limit for such traffic.
