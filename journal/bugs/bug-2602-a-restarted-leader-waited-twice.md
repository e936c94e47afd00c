# Bug 2602: a restarted leader waited a second block time

**Found by** the tester of the operator's tools, with `roll-gap.py slow`.

**How it showed.** The leader was restarted just before a block, and won the election. In 12 of 16 tries the gap between blocks was over the promised 4 s.

**Cause.** It took its last block's age from when it had applied that, which was at its start.

**Fix.** A block from before the start is dated by its own time. That may only bring the next block sooner. The wall clock may be wrong, so no block is a tick until a block time has passed on the monotonic clock since the last was applied.

We did not date every block so. A leader that takes over in good order would then build a few milliseconds before it may tick, and lose a tick.

**Cost.** A restarted leader's first one or two blocks are no ticks. One whose clock is ahead can bring a term's first blocks forward, by at most a block and a half.

**Test.** `TestALeaderThatRestartsJustBeforeABlockLeavesNoGapOfFourSeconds` found 4.3 s before. In the script's 20 restarts on busy cores, the longest gaps are now 3.2 and 3.8 s. A replica of 3fddd8af that wins still waits.
