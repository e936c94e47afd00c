# Bug 726: a forger of answers has a retry signed for a date when its reference is forgotten

It needs someone who can forge the ledger's answers, so TLS must have failed, or the ledger must lie.

**How it shows.** He delivers the first order, and says that it expired. To the retry he gives a height far ahead, and a `reference_blocks` that is larger still. The command signs again, with the same reference and an expiry at that height.
He keeps the envelope until the ledger has forgotten the first. On real processes with a memory of 400 blocks, he sent it at block 812, and a payment of $10 had brought $20.

Release `1bacc1fe` never signed a second order for a payment that had a file, unless it was given `--anew`. So this is a loss against it. The file was meant to bound later expiries, but every figure in that bound is an answer of the forger's.

| option | |
|---|---|
| Ask for `--anew` again before an expired order is signed anew | It closes this for a machine with the file. Every script then stops after an outage of 17 minutes, and `SendOnce` and machines with no file stay open. |
| Cap `reference_blocks` in the client | A chain may keep less than any cap. |
| Compare the height with the machine's own clock | The block time is an answer too. |
| Sign the height from which the reference must be remembered | A replica that has forgotten that height refuses the move, whatever the client was told. The file gives the height. It is a new option of a move, and so a new rule. |

**The fix** grew out of the last. A move signs the newest block that its signer saw, and its distance from the other tries. [Conditions](../conditions.md) says why a height alone was not enough.

**The test.** `TestAForgerGetsNoSignatureThatOutlastsTheLedgersMemory` waits for the ledger to forget, and then sends all that the forger got.
