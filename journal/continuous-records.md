# What a replica keeps when the ledger prunes its epochs

With `record_epochs` the ledger forgets each epoch about two records after its close. Annals, rulings, queries, feeds and the retention all walked the epochs from the first, and a replica held three inboxes.
In `ambush-small` a wiped validator therefore waited for ever for an inbox, and a lie won. With the inboxes and annals served, it recovers in 1.2 s.

## Annals
Every replica must name the same hash for an annal, even one that starts from a snapshot.

| option | why not, or its cost |
|---|---|
| each replica links them from the first epoch, as before | memory grows, and a snapshot lacks the old epochs |
| start a new chain at each record | a validator that was away could not check the epochs that it missed |
| a sum that can be run backwards | whoever supplies an annal could choose the one before it |
| **the ledger links them** | one hash for each confirmation, and 41 bytes in a snapshot |

Only the last was built. A replica whose own ledger is behind fetches the annals that the leader's head leads to, and then their inboxes.

## Pruned epochs
An index key must follow from one block, and an epoch's facts lay in four. So the confirming block repeats them in a `chain.Conclusion` of 132 bytes, and two keys a block say how far payment and the record have come. No file or sync is added.
A search of the blocks by halves would have needed no new format, but about 80 blocks read for each withdrawal listed, and it cannot give an annal's hash.
Epochs from before an amendment have no conclusions, so the ledger keeps those. Their number is fixed.

The floor goes back from the retention to the opening of the oldest epoch that was then unpaid, so each payout that is kept has its withdrawal. While the archive cannot tell which that is, nothing is pruned.
Old inboxes are lent in runs of up to 512 blocks. One at a time, each took a block or more, which is about as fast as they are made. Rulings cover the last 8,192 epochs, and after a restart only those that the ledger has.

## Measured
`TestAReplicaDoesNotGrowWithTheEpochs` runs a replica's ledger, inboxes and archive, without its ports or its store of states.

| epochs | Go heap | largest snapshot | files |
|---|---|---|---|
| 20,000 | 6.98 MB | 12,206 bytes | 10 |
| 100,000 | 7.06 MB | 12,206 bytes | 10 |

Its first version passed with 1.2 MB at the end, because the collector had freed the replica before the last reading.
A real validator that was stopped for 85 epochs, over three records, checked them all within 2 s of its return.
On three real replicas with a retention of 5 s, the floor rose, and withdrawals were paid after each of these: a wiped replica and a wiped validator; two backups, the loss of every disk and a restore; a second wipe of the validator. That was one run by hand.

## Changed tests
| test | change |
|---|---|
| `TestInboxesTakeEachMessageOnceLeaveNoGapAndKeepTwoEpochs` | is now `...AndLetGoOfOldEpochs`. `KeepFrom` lets go of the epoch, where a third epoch did. |
| the ledger's `world.tell` | also works out each annal from the blocks |
| `drawnTimeline`, the pool's senders_test.go | follow a new method and a renamed field |
| tests and scripts that found a chain and depend on its epochs | name the hourly preset |

## The size of the disk

`archive.MostBytes` counted one longest game for each hourly epoch, and no agreements. It gave 7,428 GB for a continuous chain, where the runbook still asked for 7,000. It now counts a longest game in every window, and an agreement in every block.
Liars who sign the truth once they are refuted could get their places back sooner than that, at $318M a time. The size does not cover them, and `DiskFilling` does.
