# Bug 1360: a row that was saved again after a restore was paid twice

**Seen.** A machine paid a row near block 800, and a restore lost it. Another paid it again near block 120, and the first found it saved. Once the ledger had forgotten that payment, the first machine made a second.

**Cause.** The fix of [bug 841](bug-841-a-row-that-was-only-seen.md) stored a row that it found only if the machine had no note of it. The note said 800, so the machine counted on the ledger's memory for 680 blocks too long. A backup that is a day old leaves a day of that.

**Fix.** A row that is found is stored unless the machine knows of as early a try.

**What is left.** A machine that does not run the file between the restore and the forgetting has only its old height. That is [the limit](bug-820-a-shorter-memory-paid-a-retry.md) of a machine that never saw the payment.

**Test.** `tools/repro/rows-across-a-restore.sh` paid twice before, on real processes.
