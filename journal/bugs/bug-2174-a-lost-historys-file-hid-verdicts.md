# Bug 2174: a lost history's file hid verdicts

**Found by** the tester of the operator's tools, with `lost-verdict-file.sh`.

**How it showed.** A restore undid hourly epochs, and continuous ones took their numbers. The watcher answered `unavailable` for those, and began a replay for each call.

**The cause.** It read the bundle only if the epoch had no file of its own, and the undone epoch had left one.

**The fix.** It reads the bundle whenever that file is missing, short or of another history. The file stays, since another restore could bring its history back. That costs one more read for such an epoch.

**The test.** `TestALostHistorysFileHidesNoBundledVerdict` failed before. The script exits 0.
