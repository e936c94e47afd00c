# Bug 3260: a new connection could not follow an old call

**Found by** reading, while designing [recalls](../recalls.md). It was not played on real processes.

**How it would show.** A replica restarts and follows a call that lists two pending epochs. A later block confirms the first. The honest seat then connects, and backs only the second.
That backing leads to none of the call's games, so the seat gets no turn, and the round counts without its moves.

**Cause.** A connection remembers the epochs that it has backed, so that a confirmation in mid-round costs nothing. A new one has nothing to remember.

**Fix.** If that happens while a replica waits for its seats' calls, no round on that call counts there. Its report says so at once, and the leader calls a later block if it must.
Keeping the memory for each seat would not have helped after a restart.

**What is left.** A seat that calls again for a fault of its own path can still lose a round in this way. That counts as censorship.

**Test.** `TestNoRoundCountsOnACallThatANewLineCannotFollow`, which failed before.
