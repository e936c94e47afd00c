# Bug 517: a sound backup of a lost history passed for damaged

**How it showed.** A tester who attacked the later fix of bug 460 found it, on real processes. That fix caused it.
A backup from before an accepted loss was restored after the peers had pruned its last heights. The replica reported damage to a sound file, and stayed a lost disk.

**The cause.** It doubted every lacking block that the backup had once held, also those that were there but of another history. A block in doubt is never given up.

**The fix.** A run of lacking blocks is not doubted if its newest is on the disk and sound.

**The test.** `TestASoundBackupOfALostHistoryIsNotTakenForDamaged` failed before the fix.

**What it cost.** Nothing.
