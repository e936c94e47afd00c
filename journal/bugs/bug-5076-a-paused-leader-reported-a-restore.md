# Bug 5076: a leader that woke from a pause logged that old disks had been put back

**How it showed.** A model's test of the ledger found it, on real processes with blocks of 50 ms. The runbook has the operator begin a recovery on that line.

**The cause.** The leader logged a conflict as soon as a witness answered. The witness held its successor's head.

**The fix.** It logs a conflict only once it has committed a block that it built afterwards, which shows that it still led. The era waits for the same commit.

**The test.** `TestAConflictIsLoggedOnlyOnceALaterBlockIsCommitted` fails if the line is logged with the answer.

**What it cost.** The line comes one block later.
