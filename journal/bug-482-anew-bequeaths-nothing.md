# Bug 482: a job with `--anew` that deletes its directory can leave its payment refused

This bug is open. No money is lost.

**How it showed.** A tester who tried to break the fix of [bug 444](bug-444-an-order-left-in-a-directory-that-was-deleted.md) found it, on real processes, in 4 rounds of 4. A plain job began while an equal one with `--anew` ran. That one succeeded, and deleted its directory. The plain job was refused, and so was every later one for that payment, until the trace was deleted by hand.

**The cause,** by reading. The plain job reserves the order, so it is left for it. But `bequeath` does nothing for a command with `--anew`, so the trace holds no copy.

**The test** is `TestAJobWithAnewThatDeletesItsKeyLeavesNoPaymentRefused`.

**What is left to try.** No fix has been tried. The plain one is to let such a command bequeath too. But a reservation is a lock on the order's file, and cannot be seen once that is deleted. By our reading, the next job with `--anew` could then inherit the order beside the plain one, and succeed with no payment of its own, which is worse than a refusal. So `inherit` would first have to keep a command with `--anew` from a bequest that a living command waits for.
