# Bug 190: five new machines founded the chain again

**How it showed.** A chain ran on five machines. Five new ones were given the directories that `init` had written, within a week, and began again at block 1, where every old order could be paid a second time.

**The cause.** [A word](bug-14-five-empty-disks.md) counted on any machine. So the first start and the second were the same steps on the same files, and no replica could tell them apart.

**The fix.** A word names the machine on which it was given, by a hash of `/etc/machine-id`, or of the host's name if there is none. Those of `init` therefore serve only a chain on one machine.
For any other, the operator runs `kestrel found` on each machine, and no copy of that word counts elsewhere.

**The tests.** `tools/repro/five-new-machines.sh` founded the chain again before the fix. `TestAWordCountsOnlyOnTheMachineWhereItWasGiven` is its decision alone.

**What it cost.** One more command on each machine at the first start. Without it the gates stay shut, and say what to run. A container that has no machine id and gets a new name at each start must be given a fixed one.

**What was rejected.** Tying a word to its file's inode would also stop a copy to another directory of the same machine. But a chain on one machine could then not be moved before its first start.
Tying it to the boot would make a power cut during the first start need an operator.

**What it cannot do.** Images of all five machines, taken between `kestrel found` and the first start and run within the week, are the first start in every byte. So are machines that share one id and are given fresh copies of `founding/`. [Bug 292](bug-292-an-exact-copy-of-a-word.md) has since taken up both of the ties that were rejected here.

**The attack on the fix.** On real processes, clones with one id founded the chain again, which is [bug 201](bug-201-clones-shared-a-machine-id.md). A word now names the host as well as the id.
After that fix, the runbook's first start, its restore of five lost disks and the README's devnet all worked for a user without privileges, both with no machine id and with one that could not be read.
