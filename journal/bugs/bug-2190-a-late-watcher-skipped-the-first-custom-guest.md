# Bug 2190: a late watcher passed over money at the first custom guest

**Found by** the tester of the record, with `late-watcher-skips-adjustments.py`.

**Seen.** A watcher's blocks came 12 s late while the chain's first custom guest began. Six calls paid Bob $1,000 each, and the exchange credited three.

**Cause.** The watcher asked its own old view whether a feed needs adjustments, and handed out the ledger's newest cursor.

**Fix.** It also goes by the ledger's `custom_guest`, and is `unavailable` until it has executed that far. That wait is the only cost.

**Test.** `TestAWatcherThatHasYetToSeeTheFirstCustomGuestPassesNoBlockOfIt`.
