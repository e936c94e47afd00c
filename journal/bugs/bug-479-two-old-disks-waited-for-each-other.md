# Bug 479: two old disks waited for each other

**How it showed.** A tester who attacked the fix of [bug 476](bug-476-a-peer-that-could-not-read.md) found it, on real processes. That fix caused it.
After an accepted loss, and pruning, two disks from before the loss were put back. Each stayed a lost disk for ever, where one alone gave up its old blocks within 8 s.

**The cause.** Each had blocks that it could not tie to the chain, and told the other that it might yet supply them.

**The fix.** Such a block counts as withheld only above the point at which the peer's own disk breaks the chain of hashes.

**The tests.** `TestTwoOldDisksDoNotWaitForBlocksThatNeitherCanTie` failed before the fix, and the tester's script passes with it. `TestBlocksThatAPeerHasYetToTieAreNotTakenForPruned` keeps what bug 476 gained.

**What it cost.** Nothing that was measured.
