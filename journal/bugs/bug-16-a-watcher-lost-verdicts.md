# Bug 16: a watcher lost past verdicts

**How it showed.** A watcher called a message `accepted, confirmed`. After a power cut it said `not_found` for ever, though its disk was sound. One cut lost eleven epochs.
A disk that was full at the moment of a confirmation lost that epoch too.

**The cause.** The files of verdicts were treated as a cache, though no later start can work them out. They were never synced, and one failed write was the last.

**The fix.** The file and its directories are synced. An epoch's verdicts stay in memory, and are answered from there, until a write has succeeded; it is tried again each second.
A daemon that is told to stop waits up to 3 s for that. There is room for 2,048 ordinary epochs, or 128 MiB, where there was room for four.

The bug had a twin. Any error in reading a file, such as running out of descriptors, was answered `not_found`, which is final. Now only a file that is missing, cut or damaged is. The rest is `unavailable`.

**The tests.** `TestVerdictsOutlastAWriteThatFails`, `TestVerdictsThatWereWrittenSurviveAPowerCut` and `TestAWatcherAnswersForEveryEpochOfALongFaultOfItsDiskAndThenWritesThemAll`.
On real processes, each chain of the outside check ends with a power cut, and asks for every verdict again.

**What it cost.** Three syncs in each epoch, which no answer waits for, and up to 3 s in stopping while the disk fails.

**What was not taken.** The first trial set a timer to try again. That had no bound on its memory, still dropped the fifth epoch of a hang, and said `not_found` meanwhile.

**What was left.** A watcher that was stopped while its disk took nothing lost what it held. That is [bug 186](bug-186-verdicts-died-with-a-watcher.md), now fixed.

**The attack on the fix.** On real processes the directory of verdicts was read-only for three epochs, and the watcher was then killed. It was also killed with one epoch unwritten, and told to stop with two. No verdict was lost.
Killed with two epochs unwritten, it lost the older, as is said above. To prevent that it would have to wait for its disk before it answers. No power was cut.
