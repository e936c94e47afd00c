# Bug 2238: a watcher that died during a payout cost 5 s for each 16 rows

**Found by** the tester of the commands' fixes. The fix of bug 2026 made it.

**How it showed.** After 150 s a payout had judged about 500 of 3,000 rows, though its other watcher was up (`watcher-dies-in-a-payout.sh`).

**Cause.** It chose its watchers once, before the rows, and then waited for each of them at every row.

**Fix.** A watcher that gives no verdict on a row is not asked again in that run, unless none gave one. That still ends the run with exit 4.

**Test.** `TestAPayoutStopsAskingAWatcherThatDies` failed before.
