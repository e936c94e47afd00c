# Bug 2345: `withdraw` outlasted a long timeout

**Found by** the tester of the ledger, with `withdraw-ignores-timeout.py`.

**How it showed.** On full disks, with a `--timeout` longer than an order's life, the command never ended, and blamed its turn.

**Cause.** Each order that was signed again began a new timeout.

**Fix.** They share one, which only crowding extends, as before. The note gives no cause. It costs nothing.

**Test.** `TestAWithdrawalThatIsSignedAgainGetsNoNewTimeout`.
