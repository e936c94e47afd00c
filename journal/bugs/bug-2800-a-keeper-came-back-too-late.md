# Bugs 2800 and 2801: a watcher gave up an epoch that a returning replica kept

What is left open below was taken up in [who vouches](../who-vouches.md).

**Found by** the developer of [bug 2731](bug-2731-a-live-keeper-was-taken-for-a-dead-one.md), whose fix made it. It was shown only in a test, since the keeper must return between two calls.

**How it showed.** A wiped watcher asked for an epoch while its only keeper was away. The keeper was back when the watcher asked what the replicas keep, and the watcher took the epoch on trust for good.

**Cause.** That question is answered by a feed's floor, which lies a little above the archive's. The epoch began between the two.

**Fix (2800).** Once the answer is that none keeps more, it asks for the epoch again, and goes by that.

**Cost.** One more try, only while a replica is silent and the others have pruned the epoch.

**Still open (2801).** A keeper that answers the question, and is away again for the second try, is still passed over. To close that, a replica must say its archive's floor, or the client must say which replicas were silent. Neither was built, for lack of time.

**Tests.** `TestAWatcherChecksAnEpochWhoseKeeperCameBackAfterTheFirstTry` failed before. `TestAWatcherWaitsForAKeeperThatAnsweredOnlyBetweenTwoTries` is marked.
