# Bug 137: a leader with slow flushes gave way too late

**How it showed.** A leader whose flushes alone took 2.1 to 3.2 s kept the lead for 20 s to three minutes in simulation, and lost a block now and then. The case had been left out of a new test after it failed.

**The cause.** A leader runs two blocks ahead of its own log, so only about one entry in five or more waited for it. [Its lateness](bug-29-a-leader-that-cannot-commit.md) added up slowly.

**The fix.** Once a flush has taken longer than a block lasts, and half as long again as a majority's, all the time for which the log is busy counts as overdue. Such a leader is now gone in 8 s.

**The tests.** `TestEveryLeaderInTurnGivesWayWithinFifteenSeconds` has flushes of 2.4 and 3 s. `TestOneSlowFlushCostsNoElection` holds the other side.

**What it cost.** A leader with a few slow flushes in a row may hand over, though no block was late yet.

**The attack on the fix** was only read, and found no new way.
