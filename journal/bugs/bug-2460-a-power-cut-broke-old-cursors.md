# Bug 2460: a power cut broke the feeds of older programs

**Found by** the author of bug 2020's second fix, which had made it, and by the tester of that fix.

**How it showed.** After a power cut of 10 s that lost nothing, the example exchange of `3fddd8af` stored a height, as its documents advise. That was refused for good, and $7,000 was never credited.
So were the cursors that an older replica gave out. New replicas gave long ones, which older commands and watchers misread.

**Cause.** Feeds took every outage for a possible restore.

**Fix.** They now doubt a bare cursor [only after a restore that the replicas were told of](../cursors.md#a-power-cut-comes-first).

**Cost.** A part of [bug 2020](bug-2020-a-height-was-taken-for-a-history.md) is open again.

**Tests.** `TestEveryCursorOutlastsAnOutageThatLosesNothing` failed before, once it asked for bare cursors after each outage. `TestAFeedRefusesABareHeightOnlyAfterARestoreAndPassesNoLostOne` tries 2,000 random families.
