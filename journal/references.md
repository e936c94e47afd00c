# References: the ledger remembers a payment's name

**The problem.** A payment was made once only if its sender kept its order on a disk. Two containers with one key and one `--reference` made two withdrawals, and both exited 0 ([bug 559](bugs/bug-559-two-homes-and-two-directories.md)).
A trial exchange paid 5,000 rows exactly once by deriving each salt from the row's name. It then corrected one row by a cent, and paid that row again, since an id covers the amount.

## Where the name is kept

| option | cost | verdict |
|---|---|---|
| The salt is a hash of the name | nothing | It needs an agreed expiry, and a changed amount pays again. |
| Every reference in the ledger's state | 88 million a day in full blocks, in memory and in each snapshot | No. |
| The rules read the index | Replicas prune differently, so they would disagree about a block | No. |
| **The rules remember a move's lifetime, and the replica that takes a move in searches its index** | 20 bytes in a snapshot for 1,000 blocks, and one key in the index | Built. |

The two memories meet exactly. A replica at height H takes only a move that expires by H + 1 + `move_lifetime`, and searches the blocks up to H. When the move is tried, in any block of its life,
the ledger still remembers block H + 1. So a replica that lags is safe too. **A change that ever shortens `move_lifetime` must keep the old memory until the older moves have expired.**

The ledger only knows that a reference is used. Whether by the same payment is decided in one place, from the index, and the replica asks that again before *every* refusal.
Otherwise a retry of a payment that emptied its account would be told `no_funds`. It also left the stream between the replicas as it was.

## What had to be decided

- **The format.** An entry lies in the middle of a block, where a trailing section cannot go. So a bit of the kind's byte announces a byte of options. The reference is the first, and seven bits are left for a tag and data.
  It costs 17 bytes, and a framed section would cost 25. An unknown bit is a later release's, and not damage.
- **The same payment** is a digest of what the id covers of the move. That already left out tips, quotes and the limit on an account's price. Later options that belong to the payment go into `Intent`.
- **A fast exit** that has been paid gets no quote a second time, so the client would never reach the ledger. `SellOnce` looks the reference up before it says that nobody bought.
- **Rivals in the pool.** If each waits by itself, the second is refused as `no_funds`, since the first holds the money. If the second joins the first as a copy, it inherits an answer about another move, such as `expired`.
  So they share one place: the loser is told `busy`, and a higher tip wins, or a dead machine's low bid would hold up its successor for a lifetime.
- **The index's key ends in the height.** A name may be used again once it is forgotten, and a replica that keeps more then holds both moves. With one key, pruning the first would delete the second.
  The price is a scan in place of a lookup, which the Bloom filters do not help. Old blocks give the same keys as before, so no index is built again after the upgrade.
- **How long.** Replicas have their own retentions, and a reference is only as safe as the replica that takes the retry.

  | | |
  |---|---|
  | A constant in the genesis | Stored chains have none, and could promise only two lifetimes, which is 67 minutes. |
  | The least retention of any replica | One small disk would shorten everyone's promise. |
  | The longest | Payments would depend on one replica. |
  | **What a majority keeps, up to 30 days** | Built. Some member of every majority keeps that much, and the others answer "pruned". |

- **A gap.** The first version counted from the archive's floor. A block that every replica had lost then shortened the memory in silence, and a test paid across it. Now a gap inside the history stops new references until the operator sets `keep_from`.
  Blocks that are missing from its old end only shorten the stated figure, or making the retention longer would stop all payments for a month.
- **A block's size.** `FitsLog` counts a move as 101 bytes, and one with a reference takes up to 122. It may not get stricter for stored chains, so the pool now stops at the log's limit. Only a chain with over 44,000 slots, beside the usual lane, could reach it.
- **The example exchange** keeps its stored orders. It must write a debit and a payment together anyway, and an order lasts for ever.

## What it costs

These were taken on three cores of a machine that was heavily loaded by other work, with the two cases in turn. They show sizes, and the differences in time are rough.

| | without | with a reference |
|---|---|---|
| Decoding, the signature and the id (`BenchmarkOpen`) | 53 to 60 µs | 47 to 53 µs |
| Storing a move with its keys (`BenchmarkReferences`, 2 million moves) | 7.7 to 8.3 µs | 10.9 to 11.9 µs |
| The index, for a withdrawal | 326 bytes | 451 bytes |
| The search for a new reference, in that index of 900 MB | none | 50 to 63 µs |
| Processor time of three real replicas together, for a payment (20,000 from 500 callers, four runs) | 333, 304, 298, 362 µs | 350, 325, 328, 312 µs |
| The median wait for its receipt, with blocks of 100 ms | 99 to 101 ms | 98 to 102 ms |

So the search costs about as much as the signature. It was not measured on an index that is larger than memory, where it may read once from each of Pebble's levels.
The worst case of 30 days grows from under 6,500 GB to 6,789.

## How it is tested

Without the search of the index, the tests of clusters fail. Without the ledger's memory they all still passed at first, since the pool hid the race. `TestARivalThatIsSavedWhileAMoveIsForwardedIsFound` was written for that, and fails.
In the drill `references`, 2,340 withdrawals were each sent from several machines through two killed leaders and three wiped replicas. Each was paid once, with 2,945 answers of `duplicate` and 2,340 of `reference_taken`.

No test was removed or loosened. `TestRandomMovesUnderRestores` now gives some moves a reference, and both fuzzers of the decoders start from some. The vectors of bids were drawn again, with money that is unbonding.
The checker excuses `busy` while a rival may be waiting, and takes another move's id in a receipt only if the blocks show that to be the same payment.
