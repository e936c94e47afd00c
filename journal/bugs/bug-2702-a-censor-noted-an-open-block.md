# Bug 2702: a drill's censor noted a block that it had left open

**Found by** the tester of the ledger's fixes. The fix of [bug 2561](bug-2561-a-late-director-censored-on.md) made it.

**How it showed.** With every second block no tick, and a director 700 ms late, block 10 was noted as censored, though its answer went through. The checker would excuse that tick.

**Cause.** A tap took each block that the director had not seen for a tick.

**Fix.** That guess is gone. A tap waits for the director if a censor may hold, whichever of those blocks are ticks.
Only undoing the guess was not enough. The older code waited only if a censor held already, so at 700 ms a spread censor took one block and noted five.

**Cost.** Bug 2561 is open again: a director that is later than a round takes more blocks than it notes. That can fail a drill, and excuses nothing.

**Test.** `TestACensorTakesTheBlocksThatItNotesThoughSomeAreNoTicks` is the tester's. Its mark covers only blocks that are taken and not noted, at a lag of 7 s.
