# Bug 144: the doubt after a flood ended with its round

**How it showed.** By reading the fix for [bug 110](bug-110-lossy-bursts-became-ticks.md), and then in a test of the rounds on a simulated clock. The probes were blind, the link was full for 4 s, and the seat was away for 5 s more.
Wherever in a block the flood began, one or two ticks came before the seat could be back. A flood that is repeated would so hand a lie tick after tick. No theft was run on real processes.

**The cause.** A flood harms a seat after it has ended: TCP backs off, and a call that began in it fails only after 4 s and is repeated after 1 s more. The probes remember a loss for 6 s for that reason.
The doubt that stands in for blind probes was forgotten when the next round began.

The gap is older than that fix. At a70a977 a full link voided only its own round too, as `Rounds.Applied` there shows. That program was read, and not run.

**The fix.** The doubt covers every round that begins within 6 s of the last full sample. Such a round is still a tick if every seat that has called has finished its turn.

**The test.** `TestNoTickLeavesOutASeatThatIsStillRecoveringFromAFloodThatNoProbeCrossed`. It also checks that the ticks return though the seat never does.

**What it cost.** Where the probes are blind and some seat is silent or gone, each burst costs 6 s more of ticks. So one burst in every 6 s now stops them all, where it took one in every round. No format changed.

**What failed,** on paper. If the doubt lasted until every seat had been heard, one burst and one silent liar would stop the ticks for good.

**What is left.** The doubt is each replica's own, and is lost when it restarts. A seat that has not called since then is not waited for. Floods that the counter misses are [bug 112](bug-112-one-uplink-before-most-replicas.md).

**The attack on the fix** was only read, and found no new way. The doubt outlasts a block, a new stage and a new term, and a turn whose line is lost stays unfinished.
Its margin is under a second: a call that begins as the flood ends may be repeated only 5.1 s later, and must then connect and send its backing.

**A second attack** ran the test's model with sweeps of 5 to 100 ms, and floods of 0.5 to 9 s. No tick came early for a seat that was back within 5.9 s, and some did for one that took 9 s.
A flood of 0.2 s was not always noticed. The gauge leaves those to TCP, while the model has any flood cut the seat off. No real process was run.
