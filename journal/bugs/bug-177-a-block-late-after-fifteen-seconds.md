# Bug 177: a block was still late 15 s after a fault

**How it showed.** Someone saw one seed in 600 of the simulation of lasting faults lose a block after 15 s, and kept no log. `TestSimulationOfLastingFaultsOnAMinority` passed 4,500 fresh seeds, but it waits 40 s and then allows five late blocks in 60.
With the same faults, 15 s and no late block allowed, 50 of 6,000 seeds failed. Each lost one or two of the next eight blocks. None had the pair of faults that was reported, a slow state and lost entries.

**The causes** were three.

- Flushes of 1.2 to 1.9 s counted as too slow only once a write happened to wait behind another. So the leader handed over at any later time, and that delayed a block.
- A leader whose entries were only just overdue took seven blocks to give way.
- A leader knew nothing of its heirs' links, and could hand over to the other slow replica.

**The fix,** in the same order.

- A log is too slow once a single flush has taken half a block, and a majority's are clearly quicker.
- From the third overdue entry in a row, each counts for more. Such a leader is gone after five blocks.
- A follower says how soon a majority answers its [trials](bug-135-a-leader-excused-for-too-long.md), and that counts in the choice of an heir.

**The test.** `TestSimulationOfTheFifteenSecondsAfterAFault`.

**What it cost.** A leader whose flushes take 1 to 1.2 s now hands over, though its blocks might have stayed on time. A run of five overdue blocks costs an election, where it took seven.

**The attack on the fix.** In simulation, 640 blocks had no election though 2%, 10% or 30% of each replica's flushes took 1.2 s.
With 5% of each replica's flushes taking 1.9 s there were 4 elections and 637 ticks, where there had been none and 640. [Links that swing](bug-135-a-leader-excused-for-too-long.md) also cost more elections than they did.
