# Bug 240: a held line that keeps pace leaves out the end of a large turn (open)

It is what is left of [bug 9](bug-09-ticks-lost-beside-a-sound-path.md). It was found by reading that fix, and shown in a model. No real processes were run.

**How it shows.** Someone holds the way that has the turn, and keeps more moves due than three trips ask for. He lets each trip through just before the line would count as stalled, and swallows the last. Help then comes too late.
Each such tick costs him at least 21 proofs or 147 splits, and each proof refutes a claim of his. The proofs of 199 seats buy 152 ticks, and by arithmetic their splits about 100 more.
The seat's search reaches the sound way within 16 ticks, so he must also break that again and again. With both budgets, that could outlast the window. Before the fix of bug 9 the ticks cost him nothing.

**The cause.** An honest seat on a new connection needs nearly as long for each trip, so the leader cannot tell the two apart in time.

**What was weighed, and not built.**

- Less patience. A sound line would then share its link with four helpers in most large turns, and a full lane has only a quarter of a second to spare.
- Asking on all ways from the start of a round that follows a miss. Five sound ways would each get a fifth of the link, so the turn would miss again, and one lost packet would cost a backlog five times its ticks.

**The test.** `TestAHeldLineThatKeepsPaceCannotLeaveOutMovesForLong` is marked as expected to fail. It also checks that no such round takes fewer than 21 proofs.

**What is left to try.** The seat knows when its own link is idle. It could send helpers' answers only then, and the leader could ask on all ways at once. But whoever holds a path can keep that connection's writes waiting, so the seat would have to measure its own link, and not any one connection.
