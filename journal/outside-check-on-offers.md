# The outside check, after offers and assets

Offers, assets, packed blocks and edition 5's guard all landed in one day. Someone who wrote none of them read the documents, mended [the check](../tools/outside/README.md), and played it on seed 71209.

## What the changes broke in the check

| what | why | the mend |
|---|---|---|
| P2, P75 | A payout has the new field `units`, so it no longer equalled the expected one. | A sum in units is left out of the comparison only if it is 0. |
| P28, on `upgraded` | A sale has two such fields, which the old release's answers lack. It broke 184 times. | The same. |
| P80 | `Rates` has `limit`, which rests on the replica's own view of the disks. No run showed a difference. | The rule compares all the fields that it did before, and not that one. |
| the planted delay | It added 5 blocks to a wait of 1, to pass the limit of 5. A wait is now 0. | It adds 6. |

The slots of a file of blocks are as they were, so planted rot still lands in a block. Every message, metric and element of the wallet page that the check looks for was still in the source.

## Bugs 3840 and 3841: most withdrawals took two blocks

`bad_day` failed P203 and P227 on eight idle cores. Both rules are older than offers, and allow a median of one block. Its twelve other seats vote in time, but prove no page.
Every epoch was confirmed in its own block or the next, so only the pages were late.

- **3840.** The leader asked random seats for an offer's pages. The early pages of rule 27 go to the seats that last proved one, and an offer's now do too.
- **3841.** A validator voted as soon as it had an epoch's end, but proved that epoch's pages only once it had the history. So it passed when the leader asked, and a seat is asked once in a round.
  A page that missed its appendix thus came two blocks later, and the next epochs were not offered meanwhile. The validator now proves pages from the end that it voted for.

| dollars' withdrawals in the first calm stretch, paid after | 0 blocks | 1 | 2 |
|---|---|---|---|
| before | 10 | 19 | 56 |
| with the fix of 3840 | 19 | 17 | 48 |
| with both | 90 | 6 | 0 |

Each row is one run. The fix of 3841 was not measured by itself. All three lack `6006efa2`, which asks more seats for early pages.
The second run is clean only in that stretch, since its program was replaced by mistake, and each node that restarted then had both fixes. Its waits fell to 0 during the twins' restarts.

**A wrong guess:** that 3840 was the whole cause. An epoch here has a page of withdrawals and one of deposits, and the one seat that proves is asked for only one of them. The other comes a block later, as does any further page beside so many seats that pass.

A page in a reply to an offer earns a seat no preference, since the leader cannot yet tell whether its end is true.
The tests are `TestAnOffersPageIsAskedOfTheSeatThatLastProvedOne` and `TestProvesThePagesOfAnEpochBeforeItHasTheHistory`. Each fails without its fix.

## Euros

The six people of the default chain's episodes now move euros too, with the same keys and the same payee as for dollars. So a sum that strays into the other asset breaks both sets of books.
That adds about 2,000 orders to the 4,300 of `bad_day`. No older sender or limit changed. Each new rule has a planted error, and so do the new rules for P233 and P236.

The first `old_images` with euros failed P3, by a fault of the new code. The check waited for the epoch of a withdrawal that the restore had lost, and the restored chain never reached that number. It now looks each one up at once.

## The runs

| | cores | result |
|---|---|---|
| `bad_day`, with both fixes | eight idle | All 42 rules held, and all 26 planted errors were caught. |
| `broken_seats` | eight idle | Every rule held. |
| `old_images` | six crowded | All 36 rules held, and all 22 planted errors were caught. |
| `old_witnesses` | six crowded | The theft was settled, as it must be. |
| `upgraded`, before the fixes | six crowded | **P76 broke,** with a median error of 29 blocks, of 25. Once P28 was mended, the other 190 rules held on the same record. |
| `page`, hourly, with the picky guest | six crowded | **P76 broke:** the times that `kestrel status` printed were off by a median of 30 blocks. The game took 143 blocks, in which four leaders were killed. It was not played again. |
| `agree`, on edition 4 | six crowded | **P83 broke,** with a median wait of 4 blocks, and too few printed forecasts were read. In most seconds the leader waited 0.7 s or more for a core. |
| the same | eight idle | All 192 rules held, and no wait while the seats agreed passed 3 blocks. |

`upgraded` ran the program of `ae6d27de`, and so did `old_images`. The others had both fixes on top of that, and the last was of a later commit. No other chain was played.

## Why P76 breaks on `upgraded`

The forecasts that were far off were all made before their epoch closed. Epoch 4 then lost about 30 blocks in volleys, and most of those were no ticks. Epoch 6 closed 12 blocks late and lost 26, between a restore and a power cut.
With epoch 5, which closed late behind epoch 4, they have half of all the forecasts that were read. Once an epoch had a claim, its forecasts were mostly off by a block or none.

So the error is the ticks that were lost while replicas mended, and that takes longer on crowded cores. The rule excuses only a stopped clock and an absent validator. It is unchanged, and this chain may fail it again on slow cores.
