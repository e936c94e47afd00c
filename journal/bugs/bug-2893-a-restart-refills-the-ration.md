# Bug 2893: restarting every replica refills the ration

**Open. Found by** the tester of the operator's tools, once on real processes.

**How it showed.** With the ration used up, 72 blocks saved 9,216 moves. After all five replicas were restarted, 72 blocks saved 24,320.

**Cause.** The buckets are only in memory, and a starting replica copies them from its peers.

**Left to try.** Store them. Nothing was tried, for lack of time.

**Test.** `TestARestartOfEveryReplicaDoesNotRefillTheBuckets` is marked.
