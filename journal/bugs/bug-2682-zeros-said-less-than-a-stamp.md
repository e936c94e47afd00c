# Bug 2682: zeros said less than the stamp that they replaced

Closed by [naming the history](../naming-a-history.md).

**Found by** the tester of the fixes to cursors, with `cases.py twin`. The fix of bug 2464 made it.

**How it showed.** On a restored chain with a custom guest, images were put back with no flag, and a page's `cursor` skipped a deposit. Once the zeros held the block's time modulo 61 ms, that was left to chance.

**Cause.** Such a cursor has no stamp, since `3fddd8af` cannot read one.

**Fix.** Every index from 3 × 2^30 on lies after all of a block's events, for that release too. So the cursor of a block's end holds the time there, modulo about twelve days. It is no longer for that.

**Test.** `TestARestoredChainRefusesALostPagesCursorUnderACustomGuest` failed before. `TestHistoryPassesNoCursorOfAnotherHistorysBlocks` again excuses no cursor of a restored chain.

**Open** for an event's `cursor`, and so for a page that ends at an event, whose index is taken. One lost cursor in 61 passes, if it is an adjustment's or the account has another event at that very place.
To go back to stamps would give older commands wrong amounts after every restore, which is worse. `TestARestoredChainRefusesALostEventsCursorUnderACustomGuest` is marked.
