# Bug 205: a node that had missed a lie bought and answered until its check found it

**How it showed.** While attacking the fix of [bug 26](bug-26-a-false-state-without-an-alarm.md) on real processes. A provider was down while a lie won and its state was recorded.
Once started, it said that the thief held the money, as a confirmed balance, and signed a quote for it. The alarm came only when the missed epoch had been executed. After a long absence that takes minutes.

**The cause.** A session served from the recorded state at once, and the check ran beside it.

**The fix** (`doubt` in `provider/audit.go`). While any epoch up to the one from which a session began is unchecked, the node is not ready, and says which epochs are left.
It gives no quote, and answers `unavailable` for balances, verdicts, pages and feeds. A start that missed no epoch waits for nothing.

**The tests.** `TestNodesThatMissedALieNeitherBuyNorAnswerBeforeTheyFindIt`, on real processes, with a liar who supplies his state. It failed three times of three without the fix.
`TestAWatcherServesThoughItsCheckedStateCannotBeRead` guards against a wait with no end.

**What it cost.** After an absence a node serves only once it has executed what it missed, and has heard one more block. For small epochs that was 10 to 100 ms each.
While no replica gives it those blocks, and none says that they are pruned, it stays unready. An operator who prefers the ledger's word deletes `checked-state`.

**What it leaves.** A disk that has not given the file after 2 s counts as empty until it does, since a watcher must not wait for its disk. A damaged file is an empty disk too. The node then serves while it [checks the chain from its genesis](bug-26-a-false-state-without-an-alarm.md), and its status says what it has taken on trust.
A validator still says `ready` while it checks. That means only that it would answer what is due, which is true, and it pays out nothing on the strength of a state.

**The attack on the fix.** By reading, a restore could leave a watcher with a checked epoch of the same number as the new ledger's, or a later one. It then took the new state for checked.
It now compares the roots, and `TestAWatcherWithNothingToGoOnFromChecksTheChainFromItsGenesis` has both cases. No other way to serve before the check was found.
