# What a guest does is stated, and not guessed

**The problem.** Four mechanisms guessed at a custom guest, and each had bred bugs in both directions. The trial with data was too weak (2101), and once made stronger, froze a right guest (2442). What-if transfers raised false alarms (2254, 2272, 2663) and missed true ones (2462, 2664, 2666).
In each case two guests can act alike on every probe, and differ in what they mean. Only someone who has read the guest knows.

| guess | now | lines removed | added |
|---|---|---|---|
| What-if transfers of $100 and $1,000,000, to tell a fee from a theft | The operator declares `guest_fee`. | 206 | 58 |
| "The next version", from the source file's name and a scan for addresses in scratch | Between two applications, `--scratch` is always needed. | 136 | 17 |
| Searching the file for two texts of `kestrel.h`, and trying whether it knows data | The header's mark, or a flag. Play money needs neither. | 80, with the next | 178 |
| Each replica's trial with data | Edition 5 goes by `no_data` alone. | | |

## Fees

| option | verdict |
|---|---|
| Keep the probes | They can never catch a guest that diverts only some transfers (2666). |
| Raise no alarm for a transfer that leaves the sum of the balances alone | No false alarm, but it hides a guest that pays every transfer to a thief (2664). |
| Put the fee in the terms | All watchers would agree, but stored terms have no such field, and raw guests are on their way out. |
| **Alarm whenever an accepted transfer gives its recipient nothing, unless it is within a declared fee** | Chosen. The rules for guests say that they charge no fees, so the default is 0. |

All nine guests of the test now raise the alarm unless the fee is declared, 2666's among them, which the probes took for a fee.
The price is an upgrade step for a guest that takes fees, holds transfers or forwards them. Watchers that are given different figures give different verdicts. A theft below the declared figure raises no alarm, and nor does one of a part of a transfer, as before.

## Data

The plan was to delete the replicas' trial, and to run it once as a step of the upgrade. We tried to place that step, and each place had a hole.

| option | what is wrong with it |
|---|---|
| A command that the operator runs first | If it is skipped, a forging guest that fb3032d8 cut off gets data back, and nobody hears of it. |
| At the first start on an old directory, refusing to go on in doubt | A chain that is upgraded by replacing its machines never has such a start. And a backup of such a chain would not open. |
| The same, but storing the result | A replica with an empty disk loses it, and gives the guest data when it leads. |
| Ask for a statement on every stored guest | It stops every application at the upgrade, right ones included. |
| **Try a guest of editions 1 to 4 once in each process, say so aloud, and let the operator overrule it** | Chosen. |

So the trial is not deleted. It has left the pool for `storedguest`, where it stands in for the statement that old terms lack, as a reader of an old format would. No guest gains or loses data by the upgrade.
A right guest that fails it needed a week's amendment, and now needs `call_data` and a restart, which closes 2442. A guest that is installed under edition 5 is never tried by a replica.

Bug 2101 stays open for stored terms: a guest that forges only outside the trial has data until someone says otherwise. `no_call_data` now does that at once.
`init` and `propose` keep one trial, since a forgery that is seen is a proof, and no guess.
