# Bug 2020: after a restore, feeds skipped new deposits

Closed by [naming the history](../naming-a-history.md).

**Found by** the tester of the clients, the tester of the record, and the design review.

**Seen.** The example exchange stood at block 254, and a restore went back to about 25. A deposit of $7,000 in the new block 29 was never credited. The exchange also kept a lost credit, and a lost payout as paid.

**Cause.** A cursor was a height, and was refused only while the chain was lower.

**Fix.** A cursor [names its history](../cursors.md). Replicas and watchers refuse an undone one for good, with where to go back to, and `History` checks one for whatever else a client keeps.
The example lists its credits with their cursors, takes back the lost ones, and looks up each order that the lost blocks may have paid.

**Cost.** On a restored chain, bare heights are refused wherever they may be of the lost blocks. The example's books grow by a line for each deposit. Its older books list no credits, so if a restore undoes their cursor, it stops for a person.

**With no flag.** A bare height still passed after a restore that the replicas were not told of, and a stamped one could be sent back too little. Now [every outage counts as a possible restore](../cursors.md#every-outage-is-a-possible-restore), which also says what is left.
`TestACursorOfAnUnflaggedHistoryIsSentBackFarEnough` failed before, and so did the first test below once it tried a bare height with no flag. `TestTheHeightsThatAnOutageLeftInDoubtOutlastItsBlocks` covers pruning.

That broke feeds after a power cut, so they [accept a bare height again](../cursors.md#a-power-cut-comes-first). A page's `cursor` now [has the zeros of its run](../cursors.md#zeros-mark-the-run) instead (`TestAFeedRefusesAPagesCursorThatAnUnflaggedRestoreLost`).
On real processes, the example exchange of `3fddd8af` slept through such a restore. It skipped $500 before, and now stops with `undone`. After a power cut it goes on.

**Open** for cursors with no zeros, and for one in 61 of those from after an outage: [no replica can know](../cursors.md#what-no-replica-can-know). `TestAFeedRefusesAHeightThatAnUnflaggedRestoreLost` is marked.

**Tests.** `TestACursorOfUndoneBlocksIsRefusedForGood`, `TestEveryCursorOutlastsAnOutageThatLosesNothing`, `TestNoCursorLeadsPastWhereItsHistoryPartsFromTheLedgers` and `TestTheExampleExchangeComesThroughARestoreAndASweep`.
On real processes, a chain of 3fddd8af was upgraded and then restored twice from one backup. Its old cursors worked until the restore, the lost one was refused after each, and the running exchange ended with the right credits and payouts.

**TypeScript** returns a page's `resume` as its cursor, throws `UndoneError`, and takes the history of a watcher's cursor from the ledger (`sdk/test/restore.test.js`, which failed before).
