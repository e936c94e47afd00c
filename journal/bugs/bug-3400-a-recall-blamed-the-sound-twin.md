# Bug 3400: a recall blamed the twin that worked

**Found by** reading, before [recalls](../recalls.md) were turned on.

**How it would show.** Someone holds the paths of one of a seat's two validators. That should cost a game one turn, since the turn then stays with the other. But he cuts a replica's link while the other has the turn.
The held one then has the first round after the wait, which counts. He can do that at every recall.

**Cause.** A turn that the replica itself ended counted as its validator's failure. The hang-up did that, as did a call after the cut, and the fresh round at the wait's end.
With a doubt of 6 s, both twins had had turns before a round counted.

**Fix.** No such turn moves the blame, unless its round counts. Without that exception, short bursts could shield the held twin.

**Test.** `TestARecallDoesNotHandTheTurnBackToATwinThatHasFailed`, whose three cases failed before. On real processes, cuts that were not timed by the turns did not bring it about.
