# Bug 200: a copy of `founding/` brought back a spent word

**How it showed.** On real processes, in the attack on [bug 150](bug-150-a-damaged-list-of-spent-words.md). A chain was founded as the runbook says. A copy of each `founding/`, taken before the first start, was then laid over it,
and five replicas whose disks were not mounted began again at block 1. That is [bug 116](bug-116-a-spent-word-came-back.md) once more.

**The cause.** Two fixes together. A word counts while the stub beside it is unchanged, and only the word from `init` has no stub. But since [bug 190](bug-190-five-new-machines.md) the runbook gives a second word, so the copy holds the stub too.

**The fix.** Spending a word also leaves an empty file that is named after it, and a word names all such files along with the stub. No earlier copy has the new name, so none can write over it.

**The tests.** `TestNoCopyOfTheWholeDirectoryBringsAWordBack` and `tools/repro/founding-from-copies.sh` both failed before.

**What it cost.** One empty file for each word that is spent. If the disk has no room for it, the word itself takes its name; no test fills a disk for that.

**What it cannot do.** A copy that also deletes what it lacks, as `rsync --delete` does, restores the state of the first start in every byte. That is [bug 292](bug-292-an-exact-copy-of-a-word.md).

**The attack on the fix.** On real processes, a copy that was laid over the directory brought no word back, and one that replaced it did. Running `kestrel found` again left a good word too, which is [bug 294](bug-294-a-word-for-a-running-chain.md).
