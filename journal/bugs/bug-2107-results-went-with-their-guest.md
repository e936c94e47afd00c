# Bug 2107: results were lost with their guest

**Found by** the testers of the core and of the record, with `result-lost.sh`.

**How it showed.** After a return to the built-in guest, every earlier call had an empty result, with no error.

**The cause.** `Result` skipped its search if the open epoch's guest was the built-in one.

**The fix.** It skips that only on a chain that has never had another. `Read` no longer claims that of a chain which has. It costs nothing.

**The test.** `TestAResultOutlastsItsGuest` failed before. The script exits 0.
