# Bug 2501: a watcher that had yet to check the chain vouched for it

What is left open below was taken up in [who vouches](../who-vouches.md).

**Found by** a developer, who followed a tester's lead on real processes.

**How it showed.** A guest had lost a deposit, and the only watcher's disk was wiped. It came back ready, with no alarm, and `kestrel deposit` signed.

**Cause.** A watcher serves on the ledger's word while it replays the chain, or waits for the keeper of old blocks. [Bug 2007](bug-2007-not-known-was-all-is-well.md) stopped providers then, but clients read only `ready`.

**Fix.** Watchers and validators now say `checking`. Both clients count such a node as unheard, and so do the command and the pages.

**Not chosen.** Counting any `trusted_epoch` as unheard. Every new watcher of a pruned chain has one for good, so deposits would never resume.

**Cost.** If all of a user's watchers are checking, a deposit needs `--despite-alarm` until one is done. That can follow a restore, and can take hours. A new watcher of a pruned chain was also checking until every replica had answered it, which was [bug 2661](bug-2661-one-dead-replica-stopped-deposits.md).

**What no watcher can know.** Once the replicas have pruned an epoch, and every disk with its alarm is gone, nothing is left that shows the loss. `trusted_epoch` says so, and a short escrow still raises its own alarm.

**Tests.** `TestNothingIsDepositedOnTheWordOfAWatcherThatIsStillChecking` fails without the fix. `TestAReplayGoesOnFromWhereItWasAndKeepsNoWatcherUnready` and `TestACheckGoesOnFromWhereItWasThoughMoreEpochsAreMissed` now look at the field.

**Open.** Such a watcher still counts as heard, though [not known is not "all is well"](bug-2007-not-known-was-all-is-well.md). `TestAWatcherThatCouldNotCheckPrunedEpochsVouchesForNoDeposit` is marked.
Its operator could vouch for those epochs, as a provider's does with `trust_up_to`, and it could count as unheard until then. That has not been tried.
