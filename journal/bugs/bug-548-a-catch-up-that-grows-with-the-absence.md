# Bug 548: a provider's catch-up grows with its absence

**It is a limit.** To check n epochs takes n executions, and to answer sooner is to take the ledger's word. The absence budget binds validators, which defend at once and check meanwhile.

**How it showed.** [The outside check](../outside-checks.md) found it, on real processes. A provider whose disk had been rolled back by six epochs was ready after 72 blocks.
P59 itself names no time, but the check holds it to the absence budget, which was 50 there.

**The cause.** It is the price of the fix for [bug 205](bug-205-ready-on-a-state-that-was-not-checked.md). A watcher or a provider serves nothing until it has executed each epoch since its last checked state, since a lie may have won one.
That work has no bound but the replicas' retention.

**The test.** `TestAWatcherThatWasLongAwayIsReadyOnlyOnceItHasCheckedEveryEpoch` misses 130 epochs, each of which takes one block time on a simulated clock. The watcher must be ready after those, and no sooner, with nothing taken on trust.

**Why it is not fixed.** It could serve on the ledger's word once the budget has passed, as it does with an empty disk. But that brings back bug 205 after a long absence: it would call a thief's balance confirmed, and buy from him.
A wrong answer is worse than a late one, so that was rejected, and nothing else was tried. An operator who prefers the ledger's word stops it and deletes `checked-state`.
