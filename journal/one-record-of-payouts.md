# One record decides what a payout sends, and the report is derived from it

**The problem.** `payout` had three stores: a log of references, which guarded; a record of outcomes, which did not; and the results, which guarded only against ids that the record lacked. Each gap between them paid twice.

| bug | the gap | paid again in its script |
|---|---|---|
| 5021 | An outcome was stored without its reference. | 4,096 rows |
| 5022 | The results were read at the start, and replaced at the end. | $300 |
| 5023 | The results held only the rows of the last file. | $200 |

## The record

| option | why not |
|---|---|
| Log each chunk's references before its outcomes | It mends one path. The next error between the two writes is the same bug. |
| One file that runs append to | A torn tail needs a checksum and a repair, and whole files need neither. |
| Hold the lock for the whole run | A run that hangs, or waits ten minutes, would stop the rerun that people start because of it. |
| **Numbered files of entries, each of which is a try, added under a lock** | Taken. Nothing can be stored that does not guard. |

The logs and outcomes of earlier releases are read into the same view, and never written.

Two runs cannot tell whose answer from the ledger is newer. So a run's word replaces only what it had read before it asked. Against what was written since, it can add an id, or move `saved` on to `paid`, and no more.

## The report

It cannot be only an output, since it is all that two keys share.

| option for a line that is of no row in this file | why not |
|---|---|
| Refuse to write, and ask for another `--out` | The command's own advice would then fail, and the new rows' ids would be in a file that the next run does not read. |
| Copy such lines into the record | The documented way to pay a row that is still due is to move the results away. The record would go on refusing it. |
| Keep only those that the record lacks | This key's ids are what stops the next key. |
| **Keep every line that has an id** | Taken. The results grow if their name is reused. |

The report can now be the only copy of an id while it is rewritten. A rename would lose its owner and links again (bug 2823), so the new text goes to a draft beside it first. The next run of any key copies the draft in, if the report is a part of it.

While the record cannot be written, a report that has ids is rewritten only to add one, as before (bug 3101).

## The seeded test

`TestPayoutsAgainstAModelOfWhatWasPaid` plays 40 steps for each seed, with two keys, two machines for each, and two reports. The ledger is a small fake with no guard but its memory of references. The code of 727021fe failed 60 seeds of 60.
The fake does not refuse an order that is older than its memory, so runs that are held go on before it forgets.

**Our wrong guesses.** The first version copied a reported id into the record for any `forgotten` row that this key had tried. One seed in 400 showed that this could be another key's id, which was then dropped as this key's lost move. It now does so only if the try is older than the ledger's memory.
We also meant to drop a row's old id whenever it had a new one. But a machine that stored nothing can pay a forgotten row again (bug 820), and both payments then stand.
