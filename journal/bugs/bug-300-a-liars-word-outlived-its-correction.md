# Bug 300: a reference was paid again on a liar's old word

**How it showed.** On real processes. A watcher once called a transfer rejected. The same command, with the same `--reference`, `--anew` and an honest watcher, made a second transfer. Beside a reference, `--anew` is to replace only an order that has failed.

**The cause.** [Bug 23's fix](bug-23-paid-called-rejected.md) asks no watcher again if the owner gives `--anew`. And an order with a reference is never deleted, so it kept its mark even after it had been reported as made.

**The fix.** An order with a reference is replaced only if the ledger, or all the watchers, say again that it was rejected. If they cannot say, or its block is pruned, the command fails. Once it has been reported as made, it loses the mark.

**The test.** `TestAReferenceIsPaidOnceThoughALiarOnceCalledItRejected`, which made a second transfer before the fix.

**What it cost.** With no watcher to confirm a rejection, a new payment needs a new reference. Whoever names only a liar, and always gives `--anew`, still pays each time.

**The attack on the fix.** It was read, and its test was run again. The only new refusal is the one under its cost, without which it would pay twice.
