# Bug 2661: one dead replica kept a new watcher checking

**Found by** the tester of the watchers' fixes, on real processes. The fix of [bug 2501](bug-2501-a-replaying-watcher-vouched.md) had made it. Its journal called this a cost, and the tester was right that it could be avoided.

**How it showed.** A chain was pruned, with equal retentions, and one replica was dead. A new watcher stayed `checking`, so every deposit was refused.

**Cause.** The watcher took any replica that did not answer for one that may keep more.

**Fix.** It asks the others, which know what their peers keep. It gives the epochs up only if all that answer say that none keeps more. Replicas of `3fddd8af` cannot say, nor can ones that have never heard the dead one since they all started. It then waits as before.

**Not chosen.** Testing the error for `ErrOlderElsewhere`. Only a feed's error has that, so every absent keeper would have been given up. Hence the question is put as a feed.

**Cost.** Up to two calls, and one for each replica, after each try that fails so.

**Test.** `TestANewWatcherWaitsForADeadReplicaOnlyIfThatMayKeepMore` failed before. In the tester's case all three deposits are now saved.
