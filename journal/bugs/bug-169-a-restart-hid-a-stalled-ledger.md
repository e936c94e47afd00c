# Bug 169: a replica that kept restarting hid a stalled ledger

**How it showed.** A tester of the operator's tools suspected it, by reading. It was then shown in a test, and was not run on real processes.

**The cause.** `LedgerStalled` fires when every replica's last block is over 20 s old. A replica counted that age from its own start, so one that restarted more often kept the alert off.

**The fix.** Until it has applied a new block, a replica goes by the time in its last one.

**The test.** `TestARestartDoesNotMakeTheLastBlockYoung` fails without the fix.

**What it cost.** Just after a start, the age depends on the leader's clock as well as the replica's own. A replica with no block at all still counts from its start.
