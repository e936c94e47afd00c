# Bug 240: a held line that keeps pace leaves out the end of a large turn

This was closed when [the relays went](../deleting-the-relays.md#the-bugs), which names its test. The rest tells how it stood before.

It is what is left of [bug 9](bug-09-ticks-lost-beside-a-sound-path.md). It was found by reading that fix, and shown in a model. No real processes were run.

**How it shows.** Someone holds the way that has the turn, and keeps more moves due than three trips ask for. He lets each trip through just before the line would count as stalled, and swallows the last. Help then comes too late.
Each such tick costs him 21 proofs or 147 splits, and each proof refutes a claim of his. The proofs of 199 seats buy 152 ticks, and by arithmetic their splits about 100 more.
That was taken for the least price, until a search in the model tried every answer at which he could stop. After 14 proofs the line owes enough to pass for a long queue, which gives it its patience afresh.
If the sound way's TCP must also start slowly, 10 are enough. By arithmetic, the proofs then buy 227 or 318 ticks.
The seat's search reaches the sound way within 16 ticks, so he must also break that again and again. With both budgets, that could outlast the window. Before the fix of bug 9 the ticks cost him nothing.

**The cause.** An honest seat on a new connection needs nearly as long for each trip, so the leader cannot tell the two apart in time.

**What was tried, and not kept.** This is the least price of a tick in proofs, with one sound helper that has the seat's 100 Mbit/s to itself. The held line is as slow as its patience allows.

| rule | a helper that is warm | one that starts slowly |
|---|---|---|
| today's | 14 | 10 |
| no line is a long queue until 21 proofs are settled | 21 | 10 |
| a patience of 250 ms | no tick was lost | 24 |
| a patience of 188 ms | no tick was lost | 52 |

The window has 78 ticks to spare beyond both budgets, so a fix must raise the price to about 68. No row does. The last two also take a sound new line for stalled, within 420 ms of each turn of 22 proofs or more.
It would then share its link with four helpers, which the model leaves out, and a full lane has only a quarter of a second to spare.

**What was weighed, and not built.**

- Making such a round no tick, or waiting for its helpers. A liar can do on his own lines all that the leader sees here, at the same price. So each tick that this saved would be a slow block that liars could buy, and the dispute bound allows for only 48.
- Asking on all ways from the start of a round that follows a miss. Five sound ways would each get a fifth of the link, so the turn would miss again, and one lost packet would cost a backlog five times its ticks.

**The tests.** `TestAHeldLineThatKeepsPaceCannotLeaveOutMovesForLong` is marked as expected to fail. So is `TestAHeldLineThatStopsInItsThirdTripCannotLeaveOutMoves`, which shows the price of 14.

**What is left to try.** The seat knows when its own link is idle. It could send helpers' answers only then, and the leader could ask on all ways at once. But whoever holds a path can keep that connection's writes waiting, so the seat would have to measure its own link, and not any one connection.
