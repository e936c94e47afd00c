# Pruning

**The problem.** Every replica kept every block, so all five disks filled together: in a year at the target load, or in weeks under a free attack. Deleting is easy.
The danger is in what a replica says afterwards. A wallet that hears "expired" or "not found" pays again.

## Where the floor lives

| option | what is wrong with it |
|---|---|
| In the ledger, the same for all | No replica could keep more, and a setting would become a rule. |
| In a file on each replica | It is one more thing to damage, scrub and version. A flipped bit deletes blocks, and a longer retention would not bring any back. |
| **Nowhere.** It is worked out from the ledger and the setting after each block. | A replica that keeps everything, and has a gap, asks its peers for the gap again after each start. |

The index already knew which blocks it covers, and that set is written in the batch that deletes their keys. So a crash leaves nothing to repair. The floor is read *after* the keys,
just as the covered set is read before them, so neither mending nor pruning can make "not found" untrue.

The floor is always the first block of an epoch, and one epoch lower than the retention asks. A payout is described by its withdrawal, which lies an epoch earlier.

## Deleting keys

A move's key is its id, so the keys of one block are scattered. We weighed an index for each week, which is deleted whole, but then every lookup reads five, and every list merges them.
A sweep of the whole index needs a height in every key. Instead the function that indexes a block is run again, with delete in place of put. A new kind of key then needs no code here.
The keys of a block that has rotted stay until the index is next rebuilt. They are true, so they do no harm.

## What a peer cannot supply

A replica that keeps everything, and is emptied, may find that nobody has the old blocks. It must not count as a lost disk for ever, and it must not give up on a peer that is only down.
It forgoes a block when all its peers have answered without it, and at least one has pruned it, which shows that the ledger does not need it. Forgoing a block deletes no other.
It does not forgo one that it has lost to damage ([bug 400](bugs/bug-400-damage-passed-for-pruning.md)), and it remembers what it has settled for ([bug 401](bugs/bug-401-a-restart-forgot-what-was-forgone.md)).

## Wrong guesses

- **That the archive was all that grew.** In the first drill the blocks levelled off at 32 MiB and the index at about 25, while Raft's log passed 59 MiB and went on. It kept 4,096 blocks whatever
  the retention, and Pebble kept even the dropped ones in write-ahead logs of 32 MiB each. It now keeps no more than the retention, and flushes after dropping. In a test that keeps 3 MiB of entries, it takes 14 MiB where it took 97.
- **That our own load would cope.** Its replays of old requests were answered "pruned", and it sent them again for ever.
- **That an id is enough.** Once anything is pruned, an unknown id may be an old one. So a query for a move now carries its expiry.

## What it gave

`upkeep.toml`, before it replaced any key: 529,200 withdrawals paid in 36 epochs on 8 cores, with a replica and the validator wiped.

| retention | `replica_disk_mib` | `disk_growth` | `save_p99_ms` |
|---|---|---|---|
| a minute | 99 | 1.04 | 121 |
| for ever | 354 | 2.06 | 117 |

With every replica's key replaced in turn as well, and the playing key in a game, `disk_growth` was 1.09 and 1.90, and every promise held.

The blocks and the index took 520 bytes for each withdrawal, before the feed added its keys. The runbook's sizes are worked out from that.

## What still grows

The ledger's list of epochs, by about 2 MB a year, in memory and in each snapshot. A watcher's verdicts, by a byte for each message. And the blocks of an epoch that does not close,
whether because nobody uses the chain or because no validator runs.
