# Bug 1365: half a record was called accepted, and the feed lost the debit

**Seen.** A guest stopped between a record's status and its amount, so an older epoch's amount stayed. The user was debited $14 and paid $1. The watcher said "accepted", and raised no lasting alarm.
Its feed then showed no debit, and added up to $65 for an account that held $51.

**Cause.** The fix of [bug 831](bug-831-no-money-moved.md) read a record's status, and nothing else of it. To the watcher the debit was plain, so it noted no change. The ledger called the withdrawal `mispaid`, and counted no debit for that.

**Fix.** A withdrawal's verdict goes by its record, whether or not the guest has stopped. A record that pays less, or pays someone else, does not accept it. So it is `lost`, with its debit in the feed, and the alarm lasts.

**What is left.** A guest that runs on and writes no record at all is still taken at its word. Verdicts that a watcher has stored are not worked out again.

**Tests.** `TestAFeedAddsUpThoughTheGuestStopsInTheMiddleOfARecord`, on real processes, and three new guests in `TestNoVerdictHidesWhatAGuestDidHalfWay` failed before.
