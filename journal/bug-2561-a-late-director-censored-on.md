# Bug 2561: a drill whose director lagged censored more blocks than it noted

**Found by** a developer, tracing [the slow move of seed 4](long-suite-by-the-real-clock.md).

**How it showed.** Just after a spread censor began, the first honest split took 4 ticks, and 2 are allowed. We delayed the director by three blocks at that moment, on real processes, and got the same move and the same 4 ticks. Without the delay the drill passed.
The first run's record is lost, so we cannot show that its director lagged. A stall of the validator would look the same.

**Cause.** While a censor held, a tap kept each answer until the director had seen its block, however long that took. The director then charged the censor only the blocks that its plan named. The checker blamed the validator for the rest.

**Fix.** A tap waits a quarter of a block at most. It then does what the censor will say once it has seen the missing blocks, taking each for a tick. If one is not, the censor can be one round out. The checker and the scenarios are unchanged.

**Test.** `TestACensorTakesJustTheBlocksThatItNotesHoweverLateTheDirectorIs` failed before: a censor of 5 ticks took 8 blocks. The drill with the delayed director now passes.
