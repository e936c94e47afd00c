# Answering for 2^32 leaves without keeping them

**The problem.** A lie can be at any leaf, and its witness needs Merkle paths into memory as it was
then. Up to 3,184 of them must be answered at a few milliseconds each, by a validator with 2 GiB.
The guest's stores are scattered over 56 MiB, so they dirty nearly every page within 2^25 steps.

**Options**, worked out on paper for the costliest epoch, which has about 11 million scattered stores.

| keep | memory | one lie |
|---|---|---|
| a copy of memory at each of a few checkpoints | 56 MiB each, so a dozen | seconds of replay |
| copy-on-write pages at close checkpoints | 4 KiB a store: 45 GB | quick |
| every version of every node | 23 × 32 bytes a store: 8 GB | quick |
| only the stores | 12 bytes a store | rehash all of memory: 90 ms |
| **the stores, and each changed tile's root** | 52 bytes a store: 570 MB | rehash the tiles' roots, and a few tiles |

Nothing cheaper is quick. If the roots of even 2% of the tiles are left out, rehashing those tiles
costs as much as the rest of the replay. So one hash a scattered store is the floor, and we are on it.

**Checkpoints follow the stores.** A fixed gap of 65,536 leaves suits calls, but a run of transfers
dirties some 3,000 tiles in that time. So a checkpoint also falls once 64 tiles have changed. A program
that stores without end would still fill any memory; past 640 MiB checkpoints are put off, and it
pays in slow replays. `TestHeavyStoresDoNotOutgrowTheArchive` holds that bound.

**Execute once.** We had meant each hashing core to run its stretch again from a checkpoint. Writing
effects while executing costs under a tenth of execution (2.4 against 2.2 ns a step, best runs), so the
one execution writes them, and there is one interpreter and no second run.

**Measured** at 2^32 leaves. The memory and the CPU time are from `kestrel bench commit --steps-log2 32 [--worst]`.
The file's size and the restart are from a throwaway harness, on a machine that was heavily loaded.

| | ordinary | costliest |
|---|---|---|
| memory kept | 181 MiB | 776 MiB |
| one lie, CPU | 2.3 to 2.9 ms | 3.8 to 4.8 ms |
| the file | 122 MiB | 571 MiB |
| restart from the file | 1.1 to 1.3 s | 2.7 to 4.3 s |

The aim was 700 MiB and 1 s. The costliest epoch misses both: its inbox alone is over 100 MiB, and
the rest is the one hash for each scattered store. The end state adds about 60 MiB once it is asked for.

**What went wrong on the way.**
- The tree gave a zero for its own root, so the seal of any frame without stores could not be proved.
  Spans were right, and only the judge could tell. `bench commit` found it on its first run, since it
  puts its witnesses to the judge.
- Restarting took 6 to 12 s on the costliest epoch. Each stored word followed four pointers, each a
  cache miss. A flat table with the log's tail in it left one.
- Replayers in a `sync.Pool` kept a dropped history alive for two more collections.
- The first limit on waiting for a slow disk counted wall time, so pausing the process during a restart
  would have thrown a good file away. Each wait now counts for at most 100 ms.
