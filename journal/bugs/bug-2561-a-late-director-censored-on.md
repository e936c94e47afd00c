# Bug 2561: a drill whose director lagged censored more blocks than it noted

**Open. Found by** a developer, tracing [the slow move of seed 4](../long-suite-by-the-real-clock.md).

**How it showed.** Just after a spread censor began, the first honest split took 4 ticks, and 2 are allowed. We delayed the director by three blocks at that moment, on real processes, and got the same move and the same 4 ticks. Without the delay the drill passed.
The first run's record is lost, so we cannot show that its director lagged. A stall of the validator would look the same.

**Cause.** While a censor held, a tap kept each answer until the director had seen its block, however long that took. The director then charged the censor only the blocks that its plan named. The checker blamed the validator for the rest.

**What was tried.** In `42946876` a tap waited a quarter of a block at most, and then took each missing block for a tick. That could excuse a block that was open ([bug 2702](bug-2702-a-censor-noted-an-open-block.md)), so it was undone.
Having the taps learn for themselves which blocks were ticks is untried.

**Test.** `TestACensorTakesJustTheBlocksThatItNotesHoweverLateTheDirectorIs` is marked. With a director that is always 7 s late, a censor of 5 ticks takes 8 to 20 blocks.
