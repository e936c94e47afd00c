# Bug 52: a move that the lane took and a block refused counted as answered

**How it showed.** [By reading](../stealing-recovery.md). No real move is known that the lane takes and a block refuses, so the test puts one in the lane by hand.

**The cause.** The block that refused such a move was already no tick. But a round may span several blocks, and does not ask again for what it has taken. So the block that ended the round was a tick without the move.

**The fix** (`replica/leader.go`). The leader remembers the refusal, and withholds the next tick that a round offers.

**The test.** `TestARoundThatLostAMoveInAnEarlierBlockMakesNoTick` failed before the fix. It drives the leader's own step, and not a real round.

**What it cost.** Nothing, unless such a move exists. If its round then ends with no tick anyway, the next round's tick is withheld without need.

**The attack on the fix** was only read, and found no new way.
