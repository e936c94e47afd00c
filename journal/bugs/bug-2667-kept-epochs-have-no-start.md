# Bug 2667: a new watcher of a pruned chain checks no kept epoch before the record

What is left open below was taken up in [who vouches](../who-vouches.md).

**Found by** the tester of the watchers' fixes, on real processes. It broke the argument of [bug 2501](bug-2501-a-replaying-watcher-vouched.md), that only a pruned epoch's loss stays hidden.

**How it shows.** Block 1 is pruned, and a guest then loses a deposit. Once a later state is recorded, the watcher is wiped. It comes back with no alarm and is not `checking`, so `deposit` signs, though all replicas keep the loss's blocks. Only `trusted_epoch` tells.

**Cause.** To execute an epoch it needs the state before. The replicas keep only the newest recorded state, and the way from the genesis is pruned.

**It is open.** None of these was built:

| option | why not |
|---|---|
| Replicas keep a state at their floor. | That would fix it. It changes what is stored, pruned, backed up and served, and was too large for the time left. |
| Compare the escrow with the recorded balances. | A surplus looks the same as money that an application holds. A shortfall already raises the alarm. |
| Stay `checking` while `trusted_epoch` is above 0. | No new watcher of a pruned chain would ever allow a deposit. |

**Test.** `TestANewWatcherOfAPrunedChainVouchesForNoKeptEpochThatWentWrong` is marked.
