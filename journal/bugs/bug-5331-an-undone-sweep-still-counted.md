# 5331: after a restore had undone a sweep, the example exchange no longer credited that address

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** On a chain that had pruned, Bob's new $70 was not credited. Each round logged that money had left his address, though none had in this history.

**Cause.** The books kept a flag, and not the block in which the money left, so a restore could not undo it.

**Fix.** They [keep the cursor](../exchange-records-sweeps.md), and a settlement asks whether that stands. A flag in older books has no cursor, and still counts.

**Test.** `TestASweepThatARestoreUndidCountsAtNeitherEnd`.

**Cost.** A cursor in the books for each time that money leaves a customer's address.
