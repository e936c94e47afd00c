# The index, in runs

**The problem.** At 15,000 withdrawals a second the index took 35 µs of a follower's 111: 6 to insert six keys on the commit path, and 29 to compact them. A replica wrote 1,290 bytes for each at first, and 3,020 within a million.
Ids and accounts come in no order, so every compaction wrote the whole level below again. Each move's description, 150 bytes, lay under its id, and travelled with it.

**The roofline.** A withdrawal that is saved and paid has about 205 bytes in blocks. An index that answers without the blocks needs its id, its sender, a few numbers and three short keys, or about 140 bytes. Writing each once is 345 bytes. One hash and a sort are about 1 µs.

## The options

| option | result |
|---|---|
| Index in the background, and compact lazily. | A trial cut the commit from 18.1 to 8.4 µs, and the bytes from 1,950 to 1,070. It only puts the growth off. |
| Files of our own, sorted and never changed. | Nearest to the roofline. But they need their own manifest, cache, checksums and scrubbing, and every test of damage anew. Not built. |
| Keys that point into the files of blocks. | It saves 95 bytes. A block has one digest, so a lookup would read 10 MB or trust unchecked bytes. Not built. |
| A prefix for every 1,024 blocks. | 30 days are 1,266 prefixes, each of which a new reference must be looked for in, and one may still hold 50 million moves. |
| **Runs within Pebble, cut by size, which grow with the index.** | Chosen. Pebble and all its tests of damage stay. |

A run is full at 256 MiB or a sixteenth of the index, whichever is more, or at 1,024 blocks or a quarter of them. Pruning deletes a run with one range, where it used to read each block and delete each key. A pruned block's keys can so stay for a quarter of the retention. No move is served from them.
Moves are described once, sixteen to a key, in the order of the blocks. An id's key has its first 8 bytes, and a lookup compares the whole. A sender's feed and its list of withdrawals share a key. A withdrawal to oneself now has 2.1 keys.
A block is indexed while the ledger goes on, and whoever asks the index waits for that. So "not found" means what it did.

## What it gained

`BenchmarkExodus` stores and pays withdrawals on 3 million accounts, and checks each lookup. The figures are for one withdrawal. They include the blocks, and about 1 µs for making it up. Each is one run, on a machine whose load average was over 100, so only bytes and processor time mean anything.

| millions | 1 to 5 | 6 to 10 | 11 to 15 | 16 to 20 | 21 to 25 | 26 to 30 |
|---|---|---|---|---|---|---|
| before (3 million only): bytes, µs | 1,908, 20.2 | | | | | |
| runs | 563, 6.7 | 671, 7.4 | 741, 8.7 | 687, 8.8 | 815, 11.3 | 1,239, 15.3 |
| **runs, with one level and large writes** | 540, 7.7 | 760, 9.3 | 658, 9.0 | 780, 10.0 | 716, 8.3 | 699, 9.0 |

That is twice the roofline in bytes. The last 6 million were pruned as they came. The index keeps 168 bytes a withdrawal, where it kept 407.

**A wrong guess.** We expected Pebble to move a finished run down its levels without writing it. From 15 million on it opened a level between, and wrote runs again. Compacting straight to the last level ended that.
The smaller keys, the runs and the background were built together, and were not measured apart. Writing tables 256 KiB at a time showed no gain here. It is kept because a replica's watchdog adds a cost to every call, which the benchmark lacks.

**What it costs.** A lookup that finds nothing asks every run. Cold, in µs of processor:

| | by id | a new reference | a feed |
|---|---|---|---|
| before, 3 million (by the clock) | 22 | 74 | 1,972 |
| runs, 5 million (by the clock) | 222 | 83 | 639 |
| 16 runs, 24 million kept | 557 | 287 | 1,018 |

So a large chain on which every move has a reference pays more to take one in than to store it. Filters would help until they outgrew the cache, and then cost far more, so there are none. An index of 400 GB has about 90 runs, and its runs are large enough to be written more often.
The index's version is now 9, so an older one is built again at the first start.

## Tests that changed

| test | change |
|---|---|
| `expectKeys`, in the tests of pruning | It allows the keys of pruned blocks only in a run that still has a kept one, and now also checks the covered set. The main test checks that the first run has gone. |
| `TestATableOfTheSameNameAndSizeFromAnotherReplicaHidesNoWithdrawal` | It asks for the compaction that it used to wait for. |
| `TestAPageThatWasIndexedWithoutItsPayeesIsReadFromItsBlock` | Deleted, since no index of version 9 lacks them. `question` checks every payee, and `TestAnOlderIndexIsBuiltAgainAndANewerOneIsKept` the rebuilding. |
| callers of `Withdrawals` | The list starts from an event, and not a serial. |

## What a second reader tried

Bugs [1420](bugs/bug-1420-one-payment-failed-a-batch.md), [1421](bugs/bug-1421-a-stalled-index-hid-the-health.md) and [1422](bugs/bug-1422-the-reserve-was-too-small-to-work-in.md) came of it. These held:

- The index agreed with a model through power cuts, pruning, refills and its own deletion, with 25 seeds. The test keeps two.
- Directories and backups that `1bacc1fe` and `9d7437e7` wrote on real processes gave the same moves and feeds. A backup was then damaged, mended, cut short and restored.
- Three replicas' file systems were shut down together nine times, without a flush. Eight of those fell within a load of 1,400 requests a second. The checker passed, and no log was found damaged.
- A chain of `9d7437e7` with three switches of terms replayed from its genesis. Through two more, a validator that was wiped every 7 s won both first epochs against a liar.

[Bug 1366's rule](bugs/bug-1366-a-switch-stopped-withdrawals.md) can take a state from a validator that is downloading it, but only while no game is open. A game can begin a block later, and the validator takes up to four to give up the old state. So such a wipe may cost about three blocks more than `kestrel params` derives. That was reasoned, and not measured.
