# 5048: a watcher that reset its connection was not asked again

**Found by** a model's run of `TestUpgradeOfAChainThatTheLastReleaseFoundedLeadsToTheNewestEdition/hourly`.

**How it showed.** `withdraw` exited 4 at once, with its move saved, when a watcher stopped during the question.

**Cause.** The commands ask again only on the code `unavailable`. Connect calls a reset connection `canceled`, and an answer that breaks off `unknown`.
Besides, the wait for a watcher that was behind fell back to five seconds from its start once that watcher restarted, and so ended at once.

**Fix.** `client/unanswered.go` gives `unavailable` to every call of a watcher, a provider or the directory that the node did not answer, unless the caller ended it.
The ledger's client needs none of this, since it repeats every call that is not refused. The five seconds count from when the watcher last said that it was behind.

**Test.** `TestAWatcherThatDropsACallIsAskedAgain`, with five ways to drop a call. All five failed before.

**Cost.** None.
