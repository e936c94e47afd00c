# Bug 1722: one envelope that needs a missing block fails its whole batch

**Seen.** Block 5 was damaged on all five replicas, and their indexes were deleted. A batch held a good payment, and one that had expired long before. Every replica answered `unavailable`, though the good one had been saved.

**Cause.** A replica cannot say that a move has expired unless it has the blocks of its lifetime. It fails the call, so that the client asks another. That is right while some replica is whole.
If none is, any user of a gateway can keep its others from their answers. By the code, an envelope with a reference fails the batch before any of it is sent, and the same holds while all replicas build their indexes again after an upgrade.

No answer is false, and nothing is paid twice. `Submit` still answers each good envelope by itself.

**Fix.** Such an envelope is now answered with `pruned`, which means "no answer here", and the rest of the batch goes on. The clients send it again by itself, to each replica in turn.
After five blocks, and at least 5 s, they return the others' receipts with `ErrUndecided` or `Undecided`. A payout keeps those results, and goes on asking about the rest.
The TypeScript client also dropped the others' receipts when one envelope was pruned. `Pruned` now carries them.

| option | verdict |
|---|---|
| Answer `busy` | False: it says that the move is in no block. |
| A new field alone | Older clients would fail the batch, for an answer with no receipt. |
| A new field beside `pruned` | No client would read it. The error of the next call says whether the lack may pass. |
| **`pruned` alone** | Chosen. Older clients already send a `pruned` envelope again, and then wait as they did before. |
| Return it as a receipt with a reason, and no error | A caller who takes every reason for a refusal would pay twice. |

**Tests.** `TestAnEnvelopeThatNeedsAMissingBlockCostsItsNeighboursNoAnswer` failed before. `sdk/test/undecided.test.js` covers the TypeScript client, against a stand-in.
