# Bug 1501: `starved` counts the time that its own liars take

**Seen.** `wait_ticks` was 51 once on crowded cores, and 42 are allowed. Four more runs, on ten cores with a load of over 100, gave 39, 40, 40 and 46.

**Cause of the 46.** The game outlasted the window, and the liars held it up. The record shows who moved in each tick after the close.

| wait | true claim | first lie | fourth lie | last proof |
|---|---|---|---|---|
| 39 | 1 | 3 | 12 | 29 |
| 40 | 2 | 3 | 10 | 31 |
| 40 | 2 | 10 | 15 | 37 |
| 46 | 3 | 10 | 26 | 44 |

A game of 16 levels took 17 to 22 ticks from the last lie, so the limit holds only if that lie is told by about tick 22. In the run that failed, the liars made no move between ticks 14 and 26, while the lead changed.
At most one tick passed between a liar's move and the next honest one. The best lie reached 1 tick of 37, and no promise broke.
The liars are one process on the same cores, and no tick waits for a seat to tell a lie.

**Why the liars fall silent.** They back a move only once they have read its block from the public port. An honest seat backs its whole claim, and is asked by the call, which needs no such read.
When a stream of blocks falls silent the client opens another, which waits for the starved leader's barrier. We logged how late each block reached the liars, on real processes. After one such change of replica it was 2.8 s, and that run had four ticks in a row with no move.
On two cores a run waited 52 ticks, with silences of four and six. In a simulated cluster, where nobody lacks a core, the liars take three ticks a level and the honest seat two, and the wait is 58.

**Wrong guess.** We thought that they lagged only if they followed the starved replica, and built liars who follow all five. Those still had a block 2.2 s late, and the simulated wait was still 58. That was dropped.

**Open.** `TestAGameEndsWithinItsWindowUnderAStarvedLeader` is marked. Liars who backed their whole claims would not need the blocks, but that is another attacker.

**That limit was not changed.** The drill needs cores of its own, which `.ci/long` gives it.

## The floor of 900 ms, and its heir

On cores of its own the drill met every upper limit, and missed its floor: the longest gap between ticks was 649 ms, and had to be 900. That floor showed that the fault bit while each tick waited for the leader's own round of the seats.
Ticks no longer wait for that. `starved-three` keeps the floor.

The heir has the same seed, load, fault and upper limits, and two floors. `leader_frozen_s` must be 45, of the 56 that the fault should give. It is sampled from the kernel's view of the process, so crowded cores cannot meet it by accident.
And some gap must be 300 ms, which is two of the leader's pauses. A floor on `elections` would not do, since the leader hands over in some runs and not in others.

| run, on crowded cores | `leader_frozen_s` | `tick_gap_max_ms` | verdict |
|---|---|---|---|
| as written | 54.9 | 1,877 | passes |
| no fault | 0 | 110 | misses both floors |
| a follower is starved instead | 0 | 105 | misses both floors |
