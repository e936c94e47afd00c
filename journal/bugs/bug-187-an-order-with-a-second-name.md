# Bug 187: a keeper did not put back an order whose file had a second name

**How it showed.** While attacking the fix of [bug 27](bug-27-unbond-again.md) on real processes. `kestrel unbond` was retried under `timeout` with random limits. One try made the move, was said to have failed, and left no order. A payment would have been made twice.
It showed once, and not again in 2,500 more tries. The cause below fits its output, and was then staged.

**The cause.** An order is written as a draft, linked under its name, and synced, and only then was the draft deleted. A try that was killed during the syncs left both names.
When a later try deleted the order, [its keeper](bug-105-timeout-fails-a-command-that-is-exiting.md) saw that the file still had a link, and took the order to be there.

**The fix.** The keeper looks for the order's names. The draft is also deleted before the syncs.

**The test.** `TestACommandWhoseTimeRunsOutPaysOnceThoughItsOrderHasASecondName`, which paid $20 before the fix.

**What it cost.** Nothing.

**The attack on the fix.** On real processes, each order's file was given a second name as soon as it appeared. Forty payments took 127 tries under `timeout` with random limits and signals, and each was made once.
