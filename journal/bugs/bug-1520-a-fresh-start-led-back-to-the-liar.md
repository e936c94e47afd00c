# Bug 1520: a fresh start led back to the replica that had lied

**Seen.** A Go client left replica 1 by `Afresh`, found replica 2 dead, and asked replica 1 again before replica 3. Each further `Afresh` would do the same.

**Cause.** Since [bug 1403](bug-1403-a-dead-replicas-share-fell-on-one.md) each client has a stride of its own, but `Afresh` still stepped by 1. A stride of one less than the number of replicas undoes that step.
Half of the clients of three replicas draw it, and a quarter of those of five. Our own provider dials `InOrder`, so only other programs were at risk.

**Fix.** One function takes both steps.

**Test.** `TestAClientThatStartsAfreshAsksTheLiarLast` failed before.
