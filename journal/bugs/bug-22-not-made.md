# Bug 22: "not made" was said of a withdrawal that was then sold

**How it showed.** A paused replica held one copy of a fast withdrawal, another refused the next, and the command said that it was not made. The first resumed, and $24.88 arrived.

**The cause.** A refusal of one copy was taken for the fate of the order.

**The fix.** Until its expiry, the command, both clients' `Unsold` and the page say that a signed order may yet be made. After it, the command and the TypeScript client's `sell` say that it has expired.

**The test.** `TestAFastWithdrawalIsNotMadeAfterItsCommandHasSaidThatItWasNot`. One older test asserted the bug, and [was replaced](../changed-tests.md).

**What it cost.** Nothing.

**What failed.** Nothing else was tried.

**The attack on the fix.** Only read, for each way in which the command and both clients end an unsold withdrawal. Nothing was found.
On real processes, 30 fast withdrawals of $10 were retried under `timeout` with random limits and signals, and before every fifth a paused replica was sent a first try. In two runs, of 113 and 61 tries, exactly $300 was withdrawn, and no try said "not made". The clients and the page were not run.
