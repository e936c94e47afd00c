# An unnamed command exits 0 only for its own payment

This overrules a part of [payment-names](payment-names.md).

**The problem (bug 3004).** An unnamed command is killed once its payment is saved. The next equal command takes over its file, reports that payment, and exits 0. If it was meant as a second payment, 7,000 cents were paid of 14,000, and no exit code said so.
We had listed that as a limit, since exits 0 and payments were still equal in number. But that sum helps nobody who has two invoices. Taking over a file was one more guess that a command is a retry.

| option | a second payment is lost in silence | breaks |
|---|---|---|
| Demand `--reference` off a terminal | no | every script with no names |
| Exit 3 if the payment was saved before the command began | yes, if the dead command's order is still on its way, which is when most are killed | reruns that expect 0 |
| Exit 3 after any takeover | no | also the rerun after `no_funds` or an outage, which does pay |
| A new file and salt for each rerun | no | the first try's date goes with its file, and a forger can then have a retry signed beyond the ledger's memory (bug 726) |
| **Keep the file, and sign with a salt of one's own** | no | reruns that expect 0 for an earlier run's payment |

A rerun keeps the file's reference, and draws the lower half of its salt afresh. The ledger saves one of the two orders, and the salt says which. If it is the rerun's own, that exits 0. Otherwise it follows the payment, gives its verdict, deletes the file and exits 3, as a rerun on any other machine always has.
The upper half still says that the payment came from this file. Without that, a third run with `--anew` would take the second run's payment for a stranger's, and pay again.

On real processes with blocks of 2 s, we killed a command while its order waited for a block, and ran an equal one at once. Release fb3032d8 exited 0 for the dead command's payment. This one exited 3, in both of two such runs.

[pay.pml](../proofs/pay.pml) now asserts that whoever exits 0 with no name signed the payment. The old rule is `WITHOUT_OWN_SALT`, and fails that.
We had not foreseen that four planted errors would then stop failing: with no lock, no deletion, no sync of it, or no match of the file's salt, the model still holds. One fact that a process knows about itself does the work of four about files. They stay in the code, to keep directories small and `--anew` from stopping for nothing, and their variants have left `proofs/check`.
A copy of an unfinished order's file no longer lets two commands exit 0, so that limit has gone too. The price is that a rerun's order has a new id.

## Orders with no reference

Release 1bacc1fe stored orders that the ledger can find only by their ids. A dozen tests for them ran through the decision to pay, and one gave a wrong answer: after a restore, the rerun of a named payment whose order had expired asked for `--anew`, though the runbook says that it makes just the lost payments.
`importOlder` now settles them first. Such an order is saved, and stands for the first payment; or may yet be, and is sent as it is; or is proved to have expired, and counts for nothing; or is too old to tell, and stops the command. The decision sees only orders with references.
The proof of expiry is signed by a majority of the replicas, so the payment is then made under its name, or its derived reference, with no flag.
