# Bug 2720: the steps kept for withdrawals kept out the covering deposit

**Found by** a tester of the core, on real processes.

**How it showed.** On an hourly chain under contract 0, with constants that bound any guest, 9 cents of calls used three quarters of an overdue epoch's steps. The deposit that would cover a shortfall was never answered, so a valid withdrawal was not paid.

**Cause.** The pool keeps the last quarter for withdrawals. The fix of bug 2622 knew only the rules' limit.

**Fix.** A deposit that covers the whole shortfall, where no top-up can, may have those steps. Transfers and smaller deposits that lack steps are passed over meanwhile, since it may be behind them.

**Cost.** During such a shortfall the leader looks at each of those waiting moves in every block. That was not timed.

**Test.** `TestTheOnlyCoverMayHaveTheStepsKeptForWithdrawals` fails without the fix.
