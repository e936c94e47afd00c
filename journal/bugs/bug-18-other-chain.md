# Bug 18: another chain's money was listed, credited and sent

**How it showed.** A key that was first used with `KESTREL_CHAIN` later paid on another chain. A watcher with one foreign replica in its list showed that chain's payments, and the exchange paid $5,000 for one.

**The cause.** Only `Status` was checked against the chain, and a key was pinned only if no chain was named.

**The fix.** Both clients name their chain in every call, streams included, and each node refuses another. A client that is given none keeps to the first that it meets. It passes over a foreign replica before it believes its height,
and it refuses to look up or send an order of another chain, of which it would have heard "not found". A key is always pinned, `--print` checks the pin, and commands that only read keep to it.

**The test.** `TestAKeyKeepsToItsFirstChainThoughThatWasNamed`, `TestAWatcherListsNoPaymentOfAnotherChain`, `TestTheExampleExchangeCreditsNoMoneyOfAnotherChain`,
`TestAKeyReadsOnlyItsOwnChainAndPassesOverAForeignReplica` and `TestAnOrderOfAnotherChainIsNeitherLookedUpNorSent`.

**What it cost.** A header of 81 bytes. A browser sends it only to a node that allows it, so nodes are upgraded before pages. A caller that names no chain is served as before, and is not protected.

**What failed.** Failing at the first foreign status would leave a watcher at that replica for ever, with a height from the wrong chain.

**The attack on the fix.** On real processes, two chains shared a treasury key, and the foreign replica came first in every list. Payments, `--print`, feeds, balances, quotes, `safe-to-stop`, a watcher, a provider and the exchange all kept to their chain,
also with a foreign watcher or provider, and a payment did with all its own replicas down. A key that was named by a link did not, which is [bug 192](bug-192-a-link-to-a-key.md).
