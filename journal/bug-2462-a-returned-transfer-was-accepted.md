# Bug 2462: a transfer that moved nothing was called accepted

**Found by** the tester of bug 2272's fix, which had made it, with `arguments.py refund`.

**How it showed.** A guest took $7,000 from the sender, gave it back, and said "accepted". So did the watchers, and the command exited 0.

**Cause.** Those are also the stores of a sender who collects a fee of the whole amount, so the watcher believed the verdict.

**Fix.** Such a transfer is rejected, which is true of both: no money moved. The stores now only spare the alarm. To bring that back too would bring back bug 2272, which stops deposits under a sound guest.

**Cost.** None.

**Test.** `TestATransferThatGoesBackToItsSenderIsNotCalledAccepted` failed before.
