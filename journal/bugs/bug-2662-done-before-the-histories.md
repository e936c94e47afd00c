# Bug 2662: a watcher was done checking before it had hashed the histories

**Found by** the tester of the watchers' fixes, on real processes. It showed that the fix of [bug 2501](bug-2501-a-replaying-watcher-vouched.md) was incomplete.

**How it showed.** A false history had won, and the watcher was wiped. Seven deposits were signed before its alarm came back.

**Cause.** `checking` looked only at execution, and hashing takes far longer.

**Fix.** It stays set until every epoch is hashed that was confirmed when the session began.

**Not chosen.** Counting later epochs too. Hashing always lags, so deposits would stop after each confirmation.

**Cost.** After a plain restart too, a watcher is `checking` until it has hashed the epochs since its checkpoint. After a full hourly epoch that is estimated at 400 s.

**Test.** `TestAWatcherIsCheckingUntilItHasHashedTheEpochsThatItMissed` failed before. In the tester's case no deposit is now signed.
