# Bug 1480: a liar's mark changed the rules of stored chains

A [streamed frame](../streamed-frames.md) is known by a mark in its leaf 62, and `Fold` honoured that under every edition. No true history changed, and no lie could win by it.
But earlier releases take any 32 bytes in that leaf, and hash the frame as a tree. So two releases disagreed about a liar's split, and in both directions. The judge did too, about a proof under a false base.

We had argued that no stored block would hold those 16 bytes. But a liar chooses his leaves, and can read a release before the replicas run it. For one bond he could have an old leader save such a split.
Each upgraded replica would then refuse that block, and any snapshot that still held its leaves.

**How we knew.** By reading. `TestTheMarkOfAStreamMeansNothingUnderEarlierRules` and `TestAnEpochWithoutStreamsReadsEveryPathAsATree` failed in both directions. We did not play the upgrade with the old program.

**The fix.** `Fold` and the judge are told whether the epoch has streams, and without them they are as released. The ledger tells each game from its epoch's terms, after a restore too, so no encoding changed.
A snapshot's own check of published spans takes either hash. It only looks for damage, and the terms are read after it.

## What held under edition 2

| attack | why it fails |
|---|---|
| one span with two pairs of halves | A stream hashes 65 bytes and a tree 64. Every byte that a stream drops must be zero, or the mark. |
| rivals with the same children: a true frame's leaves, hashed as a tree | No move ends within a frame, so that node cannot be split, and its timer stands. |
| the same with `split_levels` under 6, or a history whose last split is narrower | Such an epoch has no streams, and neither constant can be amended. |
| a true span with another end state | The last frame is a tree, so the path to its seal has one opening. |
| marking the last frame, or leaving another unmarked | It is refuted at leaf 62. |
| a witness of the other kind under a true base | It would need a collision. Its length is the same, so no bound moves. |
| an amendment with epochs pending | The ledger, the worklist and the validator all go by the terms of the game's own epoch. |

`TestNoTheftWithStreamedFrames` mixes both kinds in truth and lies, at 69 shapes of history, with a follower that keeps restoring its snapshot. Its judge takes any leaf under a false base.
