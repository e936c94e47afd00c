# Bug 5420: after a restart, nobody knew what a dead replica kept

**Who found it.** A model's test of the fix of [bug 5020](bug-5020-a-peers-old-retention.md), which caused it. No release had it.

**How it showed.** With one replica dead and the others restarted in turn, every list on a pruned chain had `older_elsewhere` for good, and `kestrel feed` exited 4.

**The cause.** That fix passed on only what a replica hears now. So the last word of a dead one lived only in the memory of those that had been running.

**The fix.** Such words are passed on too, marked as old. They count only for `older_elsewhere`, and never for the memory of references.

**The test.** `TestADeadReplicaCutsNoListShortThoughTheOthersAreRestarted`. It cost nothing.
