# Bug 2683: padding was taken for a run's mark

Closed by [naming the history](../naming-a-history.md).

**Found by** the tester of the fixes to cursors, with `cases.py padded`. The fix of bug 2020 made it.

**How it showed.** After a power cut that lost nothing, `feed --after 0000000026` said that the ledger was restored, and to take credits back.

**Cause.** Any count of zeros was some run's mark.

**Fix.** A run after an outage has at least 21. From 2 to 19, with none before an index, are padding. That makes those cursors 19 characters longer.

**Test.** `TestAPaddedHeightOutlastsAPowerCut` and the script failed before, and pass.

**Open** for one zero, which is the first run's mark, for over 19, and for a padded index. To accept those would skip deposits in silence, which is worse than a refusal.
Twenty zeros for the first run would free the single one, but lengthen every chain's cursors. That was not tried. `TestAHeightWithOneZeroOutlastsAPowerCut` is marked.
