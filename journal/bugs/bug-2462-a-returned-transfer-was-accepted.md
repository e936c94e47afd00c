# Bug 2462: a transfer that moved nothing was called accepted

**Found by** the tester of bug 2272's fix, which had made it, with `arguments.py refund`.

**How it showed.** A guest took $7,000 from the sender, gave it back, and said "accepted". So did the watchers, and the command exited 0.

**Cause.** Those are also the stores of a sender who collects a fee of the whole amount, so the watcher believed the verdict.

**Fix.** Bug 2272's fix is undone. At first we called such a transfer rejected and spared the alarm, but a guest whose verdicts are false must raise one (bug 2035).

**Cost.** [Bug 2272](bug-2272-the-fee-accounts-own-cent.md) is open again.

**Test.** `TestATransferThatGoesBackToItsSenderIsNotCalledAccepted` failed before.
