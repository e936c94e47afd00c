# Bug 2007: "not known" counted as "all is well"

**Found by** the design review. The provider's part was a known limit, which a tester played as row W6 of `known.py`.

## The provider

**How it showed.** With the only keeper of old blocks down, a provider that had been away bought again after 30 s, with `trusted_epoch` at 204. A lie could have won any of those epochs.

**The cause.** It bought whenever it would serve as a watcher. A watcher serves on the ledger's word while a keeper is away, while it replays the chain, and once the epochs are pruned.

**The fix.** It buys nothing while `trusted_epoch` is above its setting `trust_up_to`, which is 0 by default ([design](../what-a-provider-buys-on.md)). It still answers as a watcher.

**The cost.** A provider with an empty disk buys only once it has replayed the chain. If that is pruned, its operator must vouch for the state.

**The test.** `TestAProviderBuysOnNoStateThatNobodyHasChecked` covers all three cases, each over four starts. Row W6 waits for the provider to buy, so with the fix its set-up fails.

## The clients

**How it showed.** With its only watcher cut off from the ledger, `deposit` paid with no warning, and `status` gave none.

**The cause.** `GatherAlarms` did not read `ready`, and "nobody was heard" was no error.

**The fix.** A watcher that is not ready is unheard. If all are, `Alarms.Err` is `ErrAlarmUnknown`, `status` says so, and `deposit` needs `--despite-alarm`. The page sends no deposit either.
One node that is heard is enough, so no single watcher can stop deposits by silence. We first refused when only providers were named too, but those are often named just for their quotes.

**The cost.** Whoever floods all of a user's watchers holds up that user's deposits. A command that names no watcher still deposits on the ledger's word.

**The tests.** `TestNothingIsDepositedWhileNoWatcherCanSayWhetherAnAlarmStands` and `TestTheWalletSendsNoDepositWhileNoWatcherIsHeard` failed before.
