# Bug 2824: an emptied replica's snapshots lacked the mark of a hold

**Found by** the developer of [bug 2605](bug-2605-a-snapshot-skipped-a-hold.md). It was shown only in a test.

**How it showed.** A replica took a marked snapshot and sent one with no mark, by which 3fddd8af could skip the hold.

**Cause.** It raised its label only when it fetched the hold's block.

**Fix.** It raises the label before it stores a marked snapshot. A section 9 that lists sums is not taken for the mark, since it can come without a hold.

**Cost.** One more write of the label.

**Test.** `TestOnlyAnExportAfterAHoldHasASectionThatStopsEarlierReleases` now checks this, also after a crash, and failed before.
