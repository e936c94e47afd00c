# How many moves the ledger remembers

**The problem.** A retry is safe because the ledger remembers the id of every move of the last `move_lifetime` blocks, and its reference. They are in memory and in each snapshot. With 1,000 blocks of 49,152 moves that is 49 million: about 7 GB of maps and lists, and 2.6 GB in a snapshot.

| option | why not |
|---|---|
| Keep 8 bytes of each id. | Anyone can make two moves that share them, and be told that the second is saved. It is still 800 MB with references. |
| Forget a move when it expires. | Senders choose the expiry, so the worst case stays. |
| Under load, refuse early expiries, or far ones. | Someone who pays for full blocks could then have every ordinary order refused. |
| Slow the blocks once the ledger remembers 2^23 moves. | That is 4,200 moves a second for good. |
| Leave the ids out of snapshots, and read them from the blocks. | One damaged block would spoil both snapshots, and a restart would hash 49 million moves. |
| Remember fewer blocks, and look older ids up in the index, as for references. | It keeps the lifetime, and may be the next step. But it costs a lookup for each move, and under load alone it moves "paid once" out of the rules. |
| **A lifetime that follows from the size of a block, and a compact table.** | Chosen. No rule, wire or stored byte changes. |

None of the others was built. A new chain's lifetime is 1,000 blocks, or 2^23 moves if that is less: 170 blocks by default. Stored chains keep theirs, and so do small or quick blocks. A founder who names a longer one pays about 80 bytes of memory for each move.

**What users lose.** The clients sign for half a lifetime, so an order on a new default chain lasts 2 minutes 50 s, and not 17 minutes. One that waits longer expires, and must be signed again.

**The table** keeps each key once, by block, and an index of 8 bytes a slot. Ids and references share its code. Freezing it for a snapshot copies 170 pointers.
Reading it back was the larger part of a restart, since each key missed the cache. Building one shard at a time took 8.4 million ids from 3.7 and 4.5 s to 0.8 and 1.1, by turns on a busy machine.

**Snapshots** were taken when a replay would cost twice their size. So ids made both longer. A replay is now at most 128 MiB. That costs writes: at 10,000 withdrawals a second, snapshots come to about 200 bytes for each, where they were 85.

## What it comes to

`BenchmarkFullBlocks` builds and applies blocks of 49,152 payments, each with a reference, on 3 million accounts. It takes snapshots, and exports one at each stop. It has no ports, pool or log. The machine's load average was over 100, so these are seconds of processor, from one run each.

| restart at block | 5 | 60 | 175 | 260 |
|---|---|---|---|---|
| snapshot, MB | 48 | 189 | 470 | 470 |
| peak memory so far, MiB | 813 | 1,288 | 2,602 | 2,602 |
| restart | 1.4 | 7.2 | 11.7 | 7.8 |
| restart, one shard at a time | 1.5 | 6.8 | 7.9, with a peak of 2,799 MiB | not run |

So a restart is bounded, but **it still grows with the load** up to that bound: half is the replay, and half the snapshot.
The slowest block took 17 s by the clock in the first run, and 4.9 s in the second. The process had less than half a core, and neither was traced. So these runs do not show that no block stalls.

## With withdrawals and their payouts

`BenchmarkALongExodus`, in `internal/lab/bench`, has a real ledger, archive and snapshots follow a chain whose validator pays 20,000 withdrawals a block. It restarts after each million. **It was run only to two million,** since each takes about 20 s.

| three runs | bytes written for each | restart, s of processor | with [senders prefetched](prefetched-senders.patch) |
|---|---|---|---|
| first million | 716 | 3.0, 3.0, 3.9 | 3.0, 3.7, 3.6 |
| second | 1,019 to 1,025 | 2.7, 2.6, 3.3 | 2.8, 3.7, 3.3 |

We guessed that a replay waits for the table of accounts. The prefetch showed no gain, and was left out. With it, a restart of 3.8 s spent 2.4 on the replay, and 1.1 on the snapshot, of which 0.6 built the accounts' index.
Halving the longest replay would save about 1.5 s, and write about 220 bytes more for each withdrawal, so it stays.

By arithmetic, snapshots stop growing at 3.4 million withdrawals, and the [archive](index-in-runs.md) is level from 5 million. `-millions 30 -retention 20m` would check both together.
