# Bug 2071: moved replicas announced their dead addresses

**Found by** the tester of the operator's tools, with `moved-replica.sh`.

**Seen.** After all five had moved by the runbook, `join watcher` wrote the five old addresses, and exited 0.

**Cause.** A replica announces its entry of `wallet_replicas`, and the steps named neither that nor `origins`. A replica cannot check the entry itself, since it may be a proxy's.

**Fix.** The steps name both. `join watcher` writes nothing unless most of the addresses answer for the chain, and says which setting to correct.

**Cost.** A watcher cannot join while most replicas are down.

**Test.** `TestJoinWritesNoKeyAndNoDeadAddresses`.

A validator with fewer `seat_ports` than the ledger has replicas said nothing. It now reports the defence `paths` as off, and plays on (`TestSaysThatADefenceIsOffIfTheLedgerHasMoreReplicasThanItHasPorts`).
