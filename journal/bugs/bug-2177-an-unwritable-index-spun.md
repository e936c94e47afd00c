# Bug 2177: an index that could not be written made a replica spin

**Found by** the tester of the operator's tools, with `index-unwritable-spins.sh`.

**How it showed.** With EACCES or EROFS in `archive/index`, a replica logged 51 to 69 MB of stacks in 16 s, and said that it was ready and sound.

**The cause.** Pebble retries a failed flush at once and for ever. The archive only logged each failure.

**The fix** (`archive/faulty.go`). Once such failures have gone on for 5 s, the replica exits with `writing the index`, as it does when it cannot write a block or the log. The message is logged every 10 s at most, without the stack. The runbook names that exit, and two that it lacked.

An exit at the first failure would turn a moment without file descriptors into a restart. A mere pause would end in a hang, since Pebble holds up writes once its memtables are full. Neither was built.

**What it costs.** The replica is down until its disk is put right. For those 5 s it spins on one core and counts as sound, which its blocks are.

**The test** is `TestAnIndexThatStaysUnwritableEndsKeepAndLogsLittle`. Before, it ran on and logged 3.8 MB.

**On real processes** the script exits 0, with 1,145 bytes of log.
