# Bug 2381: the lab's checker did not know `fee_raised`

**Found by** reading it, while [the outside check](../episodes.md) learnt that refusal.

**How it showed.** A sale that was quoted just before a rise of the fee is rightly refused. `kestrel check` called that a `wrong_refusal`, when the chain `repriced` was played at `24dc9ac1`. It never judged that refusal of any move but a withdrawal.

**Cause.** The fix of [bug 2011](bug-2011-a-fee-that-was-not-shown.md) added the refusal to the ledger alone.

**Fix.** For every kind of move, it is right only if the fee rose after a block that the move or one of its quotes names.

**Test.** `TestOnlyARiseAfterTheBlockThatAMoveNamesExcusesFeeRaised`.
