# Bug 294: a word that was given to a running replica stayed good

**How it showed.** In the attack on [bug 200](bug-200-a-copy-brought-back-the-stub.md), the steps that install a replica were run a second time on a running chain. `kestrel found` succeeded, and all five words lay there for a week.
At a start on disks that were not mounted they would have founded the chain again.

**The cause.** A word was spent only as a gate opened, and `kestrel found` did not look at the data.

**The fix.** `kestrel found` refuses if the data directory holds a block of the chain. It may not be told where that is, if a flag names it, as the shipped unit did until [bug 410](bug-410-two-names-for-the-data-directory.md). So a replica that is past its gate also spends any word that it finds, every 30 blocks.

**The tests.** `TestAReplicaThatHoldsBlocksIsGivenNoWord` and `tools/repro/founding-from-copies.sh` failed before. `TestARunningReplicaSpendsAWordThatComesLate` is the second half alone.

**What it cost.** Nothing that can be measured.

**What it cannot do.** A word that is given to a stopped replica whose data is out of sight is just what a first start needs. That is the operator's word, and the command warns of it.

**The attack on the fix.** It was read, and `founding-from-copies.sh` was run again. Nothing new was found.
