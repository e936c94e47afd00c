# A second reading of conditions, payouts and receipts

The reader wrote none of them, and found bugs 840 to 845, which [the index](bugs/README.md) lists.

## The changed tests

| change | verdict |
|---|---|
| `TestAForgerGetsNoSignatureThatOutlastsTheLedgersMemory` | Stricter, since it counts the money. We took out the replica's check of the span, and then that of the hash. Each time the forger's order was saved, and the test failed. It now runs only with the long tests. |
| `TestAWithdrawalThatWasSignedAsFreeIsNotCharged`, and the test of bug 610 | Only their marks have gone. |
| The client's stand-in has a head | As strict, and it now checks what was signed. |
| The checker excuses `not_free` | **Weaker, and mended.** A ledger that refused every free withdrawal would have passed. Now the sender must have made a withdrawal, unless the move has a tip or quotes. It does not check that this was in the same period. |
| The checker excuses `unknown_block` | As strict for a receipt. **Mended** for a refusal of the whole envelope, which has no receipt, and so was excused and never judged. So it was for `not_free` and `reference_taken`. That mend has no test. |
| "it faults after record" wants `lost` (bug 831) | Right. The deposit is neither credited nor refunded, and the alarm and the money are checked as before. |
| Two fixtures of the provider (bug 832) | As strict. They name their files as the daemon does, and no assertion changed. |

The two mends are the reader's own, and nobody else has checked them. They only add conditions.

## The fast exits that paid a cent more

The TypeScript payout test ran beside the others, on a devnet with 32 slots in a block. Its 70 rows filled blocks, and a full block raises the going rate by a cent for eight blocks. A fast exit then rightly tipped a cent more than its test had been quoted.
With the payout among six tests of fast exits, two failed on our one try, each with 2489 for 2490. The payout already runs alone, which removes that cause.
The others had grown to 26, each with a move on its way, so a few more would have filled a block by themselves. At most 24 now run at once. No assertion changed.

## Tried on real processes, and sound

- A printed request was sent to a replica that had been paused since before the block that it names, three times. Each was saved.
- Another was sent some 60 blocks after it was signed, so its block came from the archive. It was saved once. One that had expired was refused, and its command then paid once.
- Receipts with another amount, era, chain or count of replicas were refused, and so were those with two signatures of five, or with one three times.

We only read the code for a pruned replica's conditions, for `expired` receipts and for the feed's stream, and found nothing.
