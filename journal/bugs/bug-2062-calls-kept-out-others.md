# Bug 2062: calls kept out other calls, and withdrawals

**Found by** reading ([1843](bug-1843-an-amendment-assumed-five-replicas.md), and bug 1844), and by the tester who kept the record, as row H11.

**Causes.** Lower bids wait while steps are released for the highest call. On an hourly chain a call of nearly the whole history never fits, so it held up all others and never paid.
And the rules keep steps for withdrawals only until an epoch is due. A bounded guest's epoch is overdue during any dispute, and under a dollar of calls took all its steps.

**Fix.** Both are the pool's policy, so neither needs an edition. Nobody waits for a call of over half an hourly epoch's steps. On constants that bound any guest, an epoch no longer than the window keeps its last quarter for withdrawals.

We first kept that quarter on every hourly chain with such short epochs. Two existing tests showed that it took steps from bidders on chains that have no bounded guest.
We did not ration the quarter by blocks, which would slow an exodus. Withdrawals can still fill an epoch, as they bid for it.

**Cost.** By arithmetic a bounded guest's calls lose a quarter of their rate. A call of over half an epoch gets in only if others leave it the steps.

**Tests.** `TestACallThatNeverFitsHoldsUpNoOther` and `TestCallsLeaveAnOverdueEpochRoomForWithdrawals`. Both fail without the two limits.
