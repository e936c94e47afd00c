# Bug 2443: a notice ran while the pool took no call

**Found by** the tester of the fixes to amendments, with `bounded-chain-notice-runs.py`, on the chain that `init --guest` founds for real money. In a shortfall 50 calls used up the room. A user's 13 calls to get $500 out were refused, and a repair then cleared scratch.

**Cause.** The fix of [bug 2300](bug-2300-a-notice-ran-while-no-call-had-room.md) asked only the rules for room. With a bounded guest, the pool also keeps the last quarter of an epoch's steps for withdrawals.

**Fix.** The leader asks the pool, which counts both.

**Cost.** That of bug 2300, on these chains too.

**Test.** `TestANoticeStandsWhileThePoolKeepsTheLastStepsForWithdrawals`. The script exits 0.
