# Bug 1403: a dead replica's whole share fell on its neighbour

**Seen.** At 10,000 connections a second, the replica after the dead one was offered 4,000, and not 2,500. It turned the excess away, and on to the next.

**Cause.** Both clients start at a random replica, but then all step by one.

**Fix.** Each client draws a stride that visits every replica, unless it was told to go in order. The load's users stand for clients, and do the same.

**Tests.** `TestADeadReplicasCallersSpreadOverTheOthers`, and its twin in `sdk/test/failover.test.js`.
