# Bug 2007: "not known" counted as "all is well"

**Found by** the design review. The provider's part was a known limit, which a tester played as row W6 of `known.py`.

## The provider

**How it showed.** With the only keeper of old blocks down, a provider that had been away bought again after 30 s, with `trusted_epoch` at 204. A lie could have won any of those epochs.

**The cause.** It bought whenever it would serve as a watcher. A watcher serves on the ledger's word while a keeper is away, while it replays the chain, and once the epochs are pruned.

**The fix.** It buys nothing while `trusted_epoch` is above its setting `trust_up_to`, which is 0 by default ([design](what-a-provider-buys-on.md)). It still answers as a watcher.

**The cost.** A provider with an empty disk buys only once it has replayed the chain. If that is pruned, its operator must vouch for the state.

**The test.** `TestAProviderBuysOnNoStateThatNobodyHasChecked` covers all three cases, each over four starts. Row W6 waits for the provider to buy, so with the fix its set-up fails.
