# Bug 573: a leader whose disk took every part and gave none back kept the lead

**How it showed.** The entry of [bug 566](bug-566-a-leader-that-could-not-read-an-inbox.md) named the gap, and a tester who attacked that fix showed it on real processes.
No file of the leader's states could be read, even a new one. A validator that had lost its disk reached only that leader, and a lie took half the escrow.

**The cause.** Each part was fetched and written again, and then counted as held until the next read failed.

**The fix.** Once a part has failed a read, a new copy counts only when it has been read back. If that fails, the disk has refused it, and the leader hands over by the rule of bug 566.

**The test.** `TestALeaderWhoseDiskGivesNoPartBackHandsOver` hung before the fix. The truth wins the tester's case with the fix.

**What it cost.** One more read for each part that is mended.
