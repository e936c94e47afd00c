# Bug 34: a longer retention and then an outage left all five replicas lost

**How it showed.** The retention was made longer on each replica in turn, and later all five restarted together. Lists and feeds were `unavailable` everywhere, and `safe-to-stop` refused everything.

**The cause.** A replica gives up a block only if a peer says that it was pruned, and that was known only in memory.

**The fix.** The archive notes its highest floor in `archive/floor` before it deletes anything, and takes its own note as it would a peer's answer. The note deletes nothing: a block
is still given up only when every peer has answered without it. One replica's note is enough for all, and the scrubber writes a lost one again.

**The tests.** `TestALongerRetentionAndThenAPowerCutLeaveTheReplicasWhole`, `TestALostNoteOfTheFloorIsWrittenAgain` and `tools/repro/longer-retention-and-outage.sh`.

**What it cost.** One small file, written whenever the floor rises.

**The attack on the fix.** Only read, for a note from a backup or from before a loss that lies above the ledger's floor. It gives up only blocks that no peer supplies.
