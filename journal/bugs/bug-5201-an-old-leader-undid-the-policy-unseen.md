# Bug 5201: one replica of the last release undid the policy, and nothing showed it

**Found by** a model's review of the first version of [the policy of awaited seats](../awaited-seats.md), on real processes.

**How it showed.** The leader was restarted in a cluster with two replicas of `727021fe`. One of those took over, passed over the slow honest seat, and half of the escrow was stolen.

**The cause.** The ledger takes any settlement that its rules allow. Only an edition can refuse one, so that theft is still possible until the last replica is upgraded.

**The fix** is for the silence. A replica that applies such a block logs an alarm that names the seats, and `CarelessSettlement` pages. In the same run the alarm came at block 767, and the liars began at 789.
It says nothing of a block whose time is before its own start, so replaying the chain's history raises none. A watcher runs no ledger and knows no seat's votes, so it cannot tell.

**The tests.** `TestASettlementWithoutAnAwaitedSeatRaisesTheAlarmUnlessItIsHistory`, and a case in deploy/alerts_test.yml.

**The cost** is one more pass over the seats for each settlement.
