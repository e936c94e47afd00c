# One meaning of a name, and one rule for forgetting

**The problem.** The command, `payout`, `SendOnce`, `Payout` and TypeScript each decided what a payment's name meant, and there were three formulas for "the ledger may have forgotten".
That caused bugs [2029](bugs/bug-2029-a-replaced-name-was-paid-again.md), [2030](bugs/bug-2030-kept-files-did-not-stop-a-second-payment.md), [2031](bugs/bug-2031-two-unicode-forms-were-two-payments.md) and half of [2059](bugs/bug-2059-calls-and-payments-that-could-not-end.md).
The rules are now `client/name.go` and `client/memory.go`. The command calls them, and `client/testdata/names.json` is run through every payer.

## How a rejected payment is replaced

| option | verdict |
|---|---|
| Derive the replacement's reference from the rejected move's id, as before | The id is lost when that move is forgotten, so the name looks new while its replacement is still remembered. |
| Replace nothing, and demand a new name | The simplest. But every script that passes `--anew` with `--reference`, as the documents advised, would fail. |
| Let a move take over a reference in the ledger | It needs a new edition of the rules, so it would mend no chain until its council acted. |
| **Derive a fixed number of references from the name, and look all up in one call** | Built. |

[An earlier entry](payment-names.md) rejected the last for its calls, and for a race with pruning. `Lookup` has since made it one call, answered as of one block.
The race is closed by `retrySpan`: a replacement signs its distance to the move that it replaces, so it is saved only while that is remembered. The ledger therefore has one of the two at every moment.

The number must be fixed, since any of the tries may be the only one left. We chose four without measuring others. A payout looks up four references for each row, and a fifth try needs a new name.

## What a kept try is dated by

A height says nothing after a restore, so each order and each payout's log now keeps the status's cursor. If the ledger lacks the payment, `History` says whether that cursor stands.

| option for a try that was undone | verdict |
|---|---|
| Exit 3 whenever the era differs | A person would have to confirm each lost payment, and it misses images that were put back with no flag. |
| **Count the try from the last block that survived** | Built. Whoever made the payment again did so after that block. While the ledger remembers that far, "not found" is true, and the payment is made at once. After that the command exits 3. |

## How an order with no name is tied to a history

The ledger takes a seen block only with a reference.

| option | verdict |
|---|---|
| Let the ledger take conditions with no reference | No index entry, but replicas of earlier releases would refuse every such order as malformed during a rolling upgrade. |
| A random reference in `Prepare` | A program that copies a prepared order and changes its salt would be told `duplicate`, which is success, for a payment that was not made. |
| **A reference derived from the order's id when it is signed** | Built. |

At first a replica with a gap in its archive then refused every order of our clients, since it could not search for the reference. `TestAReplicaWithAGapTakesNoMoveWithAReference` caught that.
A replica now sees that such a reference is the order's own, and skips the search.

## What it costs

- A named payment makes one `Lookup` before it signs, and one more if it finds a message that is not yet paid. `SendOnce` and `Payout` made none. None of this was timed.
- Each unnamed move of our clients takes 17 more bytes in its block, and an entry in the index. Replicas of `1bacc1fe` take no references, and so refuse them.
- A command of `3fddd8af` does not find the new replacements, so all machines of one key must be upgraded before any passes `--anew` with a name.
- [pay.pml](../proofs/pay.pml) is unchanged. It forgets all references at one moment, which is why it never showed bug 2029.

## What is left

- A replacement that `3fddd8af` made is still found only through the move that it replaced, or through its file.
- The replacement of an *unnamed* payment still follows from an id. Its retries must end within the ledger's memory of the first try.
