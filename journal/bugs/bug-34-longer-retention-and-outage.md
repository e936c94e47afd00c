# Bug 34: a longer retention and then an outage left all five replicas lost

**How it showed.** The retention was made longer on each replica in turn, and later all five restarted together. Lists and feeds were `unavailable` everywhere, and `safe-to-stop` refused everything.

**The cause.** A replica gives up a block only if a peer says that it was pruned, and that was known only in memory.

**The fix.** The archive notes its highest floor in `archive/floor` before it deletes anything, and takes its own note as it would a peer's answer. The note deletes nothing: a block
is still given up only when every peer has answered without it. One replica's note is enough for all, and the scrubber writes a lost one again.

**The tests.** `TestALongerRetentionAndThenAPowerCutLeaveTheReplicasWhole`, `TestALostNoteOfTheFloorIsWrittenAgain` and `tools/repro/longer-retention-and-outage.sh`.

**What it cost.** One small file, written whenever the floor rises.

**The attack on the fix.** It held on five real processes. All five were killed together: as the retention was made longer, after every disk had been replaced in turn, with four notes damaged or deleted, with two disks lost, and after a restore from a backup.
Each time lists, feeds and `safe-to-stop` worked again. As a control all five notes were deleted while the replicas were stopped, and the bug came back.
