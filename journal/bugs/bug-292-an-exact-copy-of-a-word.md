# Bug 292: an exact copy of `founding/`, or a clone, founded the chain again

**How it showed.** [Bug 200](bug-200-a-copy-brought-back-the-stub.md) and [bug 201](bug-201-clones-shared-a-machine-id.md) left it. On real processes, a chain saved a payment, and each `founding/` was then made again what it had been
before the first start, as `rsync --delete` does. Five replicas whose disks were not mounted began again at block 1.

**The cause.** All that a word was tied to could be copied.

**The fix.** A word from `kestrel found` also names its stub's inode, with the time at which that was made, and the kernel's id for the present boot. No copy of the files has the first, and no clone of the disk has the second.

**The tests.** `TestAnExactCopyOfTheDirectoryDoesNotBringBackAWordFromFound` and the second case of `tools/repro/founding-from-copies.sh` failed before. `TestAWordFromFoundCountsOnlyInTheBootInWhichItWasGiven` is the decision alone: no machine was really cloned or booted.

**What it cost.** Such words have version 3. A machine that is booted between `kestrel found` and the first block needs a new one, and its log says so. [Bug 190](bug-190-five-new-machines.md) had rejected that price, but an operator is at hand at a first start. So the model's claim that power cuts never hold up a first start is no longer true of these words.
On a file system that keeps no time of birth, a `chown` voids the word too.

**What it cannot do.** A file system that is rolled back without a boot, a hard link that is moved back, or an image of the memory, is the first start in all that a process can see. The words of `kestrel init` are [bug 293](bug-293-the-words-of-init.md).

**The attack on the fix.** It was read, and `founding-from-copies.sh` was run again. Nothing new was found.
