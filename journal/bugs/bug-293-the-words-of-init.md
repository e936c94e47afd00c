# Bug 293: the words of `kestrel init` could found a chain twice

**How it showed.** The fix of [bug 292](bug-292-an-exact-copy-of-a-word.md) left it, as its author saw. It needed a chain with all its replicas on the machine where `init` ran, or on clones with its id and its name.
Within a week, every `founding/` was made again exactly what `init` wrote, and every disk was empty or not mounted. The chain began again at block 1, and old orders could be paid a second time.

**The cause.** These words may be copied before the first start, so that a trial can be moved, or unpacked from an archive. No rule that reads only the directory can allow that copy and refuse a later one.

**The fix** (`internal/replica/foundingrecord.go`). Spending such a word leaves a record in `/var/tmp` and in the user's `~/.local/state`. Either voids every copy, and a word does not count where neither can be made.
The shipped unit hides both places, so it names a state directory for the record. The word also names the boot, which no clone shares, and so a record need not survive a power cut.

**The tests.** `TestAnExactCopyOfTheDirectoryDoesNotBringBackAWordFromInit`, `TestOfAllTheCopiesOfAWordFromInitOnlyTheFirstToBeUsedCounts` and the last case of `tools/repro/five-empty-disks.sh` fail without the fix.
`TestAWordFromInitCountsOnlyInItsBootAndWhereItsUseCanBeRecorded` is the decision alone: no machine was really cloned, and the unit was not run under systemd.

**What it cost.** These words have version 4. A boot between `init` and the first block calls for `kestrel found`, and so does a second trial from a copy of one `init`. The log says so. Each word leaves two empty files, which a later founding deletes after two weeks.

**What failed.** We first gave them all the ties of bug 292. That refused the second start, but also the first start of a cluster that had only been copied to another directory.

**What it cannot do.** If both records are lost or out of sight within one boot, the second start is the first in all that a process can see. A container that is made afresh under the same name is such a case, so use `kestrel found` there. Words from an earlier release are as they were, for their week.
