# Bug 2070: going back too late did not stop the older release

**Found by** the tester of the operator's tools, with `going-back.sh`.

**How it showed.** A block held a reference, two snapshots passed it, and the operator went back to 1bacc1fe. It ran on, took that block for damage on all five disks, and could not find a paid withdrawal.

**The cause.** A start decodes only the blocks after its snapshot. Nothing else on the disk said that an older block needs a newer release. By the code, 3fddd8af would likewise run on over a block with a `hold`.

**The fix.** Each block names the encoding that it needs (`chain/encodings.go`), and a replica notes that where the releases that lack it will look. [going-back.md](../going-back.md) says where, and what is left.

**What it costs.** The archive's label has a second format. A block's entries are passed over once more, and a replica makes one more synced write after each start.

**The tests** are `TestTheLogStopsTheFirstReleasesOnceABlockHoldsAReference`, which failed before, and `TestTheLabelRisesWithTheFirstBlockThatEarlierReleasesCannotRead`.

**On real processes** the script exits 0, since 1bacc1fe stops. The same steps, but going back to 3fddd8af, leave sound replicas that find the withdrawal. A `hold` was not played on real processes.

**A restored backup** did not stop 1bacc1fe, since it had no log. A run that reads such a block now adds a log that holds only the brand, and takes 84 KB. The end of the first test shows that.
A first try passed its test and failed on real processes, since 1bacc1fe reads the brand only of a log that has a summary.
The cost is that the `backup` command of an earlier release refuses to add to such a backup. A replica of 3fddd8af restores it.
