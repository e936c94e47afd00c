# Bug 429: a refill that was cut short passed for pruning

**How it showed.** A developer saw `TestAWipedReplicaServesBeforeItHasTheOldBlocks` fail twice. An emptied replica had fetched all but the oldest file of blocks, and lost its power. It then said that it was whole, and that those blocks were pruned.

**The cause** was the fix of [bug 402](bug-402-an-upgrade-with-no-note-of-the-floor.md). An archive with no note of its floor is taken for one of an older release, and its files are trusted to show what was pruned. But a new archive had no note either.

**The fix.** An archive that starts with no blocks notes at once that it has pruned nothing.

The first form of the fix wrote no note, since it gave up when there was no directory of blocks, and a new archive has none. That test then still hung in 4 runs of 14.

**The tests** are that one, unchanged, and `TestARefillThatIsCutShortIsNotTakenForPruning`, which does not depend on timing.

**What it cost.** One small file, which a backup copies too.
