# Bug 2340: one restore could begin two eras

**Found** as a tester's lead, and then repeated in a simulation.

**How it showed.** Five replicas started with `--restored`. Four opened their gates and made blocks. The fifth then opened in a later era and the ledger followed it, which outdates receipts and cursors of blocks that were never lost. An accepted loss took the same path.

**Cause.** Each gate chose an era by the time of its own start, and skipped any that another gate had just chosen.

**Fix.** A report now says when its process started, and for which set of processes it has begun an era. Every gate goes by the latest start, or takes the era that has been begun for these very processes. No disk can be put back while those run.
We did not let one replica choose for all, since its slow disk would then hold up the others.

**Cost.** A report has a section of 16 bytes, which earlier releases skip. Their gates still choose for themselves.

**Test.** `TestOneRestoreBeginsOneEra` failed before. On real processes, with one replica paused as it opened, the gates chose different eras in 7 of 8 restores, and two eras had leaders in one. Now they agree in all 8.
