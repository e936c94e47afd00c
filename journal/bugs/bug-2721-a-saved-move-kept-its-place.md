# Bug 2721: a saved free withdrawal kept out a free rekey

**Found by** a tester of the core, on real processes.

**How it showed.** With short disks, a replica refused an owner's free rekey for 28 blocks after its free withdrawal was saved.

**Cause.** Each account may have one free move waiting. Its place was held until the move's expiry, saved or not.

**Fix.** A saved move gives up its place. [Bug 2722](bug-2722-a-later-try-keeps-the-place.md) is what is left.

**Cost.** One more look-up for each free move while disks are short.

**Test.** `TestASavedFreeMoveGivesUpItsPlace` fails without the fix.
