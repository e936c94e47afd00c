# Bug 2426: a thief could again name a guest for each pending epoch

**Found by** the long test of [bug 1051](bug-1051-each-epoch-decoded-its-own-code.md), which had begun to fail. No release had it.

**How it showed.** Each epoch that a thief's head named cost 137 MiB.

**The cause.** A head was refused if its pending epochs had different terms. Edition 4 lets new fees overlap the old, so that check went.

**The fix.** A validator holds up a closed epoch that changes the guest, for as long as the one before is pending. No ledger has such an epoch, so it costs nothing.

**The test.** The case "other code in each epoch" of `TestAThiefsTermsDoNotCostTheirCodeForEachEpoch` failed before. This was not played on real processes.
