# Bug 1722: one envelope that needs a missing block fails its whole batch

This is open.

**Seen.** Block 5 was damaged on all five replicas, and their indexes were deleted. A batch held a good payment, and one that had expired long before. Every replica answered `unavailable`, though the good one had been saved.

**Cause.** A replica cannot say that a move has expired unless it has the blocks of its lifetime. It fails the call, so that the client asks another. That is right while some replica is whole.
If none is, any user of a gateway can keep its others from their answers. By the code, an envelope with a reference fails the batch before any of it is sent, and the same holds while all replicas build their indexes again after an upgrade.

No answer is false, and nothing is paid twice. `Submit` still answers each good envelope by itself.

**The fix that it needs** is an answer for one envelope that means "ask again", and a way for both clients to return the others meanwhile. Neither of the present answers will do.
`pruned` says that the replica has let go of those blocks, and `busy` that the move is in no block.

**The test** is `TestAnEnvelopeThatNeedsAMissingBlockCostsItsNeighboursNoAnswer`, which is marked.
