# Bug 301: one retry held the orders of all equal payments

**How it showed.** On real processes. Two equal payments were made side by side with `--anew`, and both were killed once they were saved. Their retries overlapped, as they would after an outage, and made a third payment.

**The cause.** A command took up every order that had been left for its move, and used one. The other retry found them all in use, and so made a new one. Two that looked in the same instant could also both let go.

**The fix** (`takeOne` in `internal/ui/wallet/once.go`). A command takes one order that was left, and another only if that proves to be of no use. Commands choose one at a time, under a lock on the directory.
Equal orders stand for each other, so it does not matter which retry gets which.

**The test.** `TestEqualPaymentsThatAreRetriedSideBySideAreEachMadeOnce`. Both its cases made a third payment before the fix.

**What it cost.** A command that is suspended while it chooses makes the key's other commands wait, and fail after their timeout. It makes no call meanwhile.

**A run on real processes.** Eight scripts made 240 equal payments with `--anew`, each retried under random kills, and as many again under `timeout`. Each was made once. The program before the fix passed that run too.

**The attack on the fix.** On real processes, the lock on the directory met a script's own, which is [bug 352](bug-352-a-script-locked-the-directory-of-orders.md).
