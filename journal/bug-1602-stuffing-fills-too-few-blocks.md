# Bug 1602: `stuffing` fills too few blocks

Open. `scenarios/stuffing.toml` wants at least 10 full blocks, and had one in each of two runs. The likely cause is that a tick now [stops one move short of a full lane](hearing-gates.md), as in [bug 1860](bug-1860-a-late-return-with-over-a-lane.md).

On 14 cores of its own it broke nothing else, and the wait was 106 blocks. On 8 cores that two other drills shared, the leader was starved for a minute, and 152 blocks of 500 ms were no ticks.
The wait was then 255 blocks, within the 480 that those constants derive, but past the drill's deadline. `save_p99_ms` was 3,604. We have not traced that run further.

The scenario is unchanged, and `TestStuffingFillsTheGameLane` is marked.

**That guess was wrong, or not the whole cause.** With bug 1860 fixed, its tester got no full block, on crowded cores. One run on 13 quiet cores had 3, and broke nothing else. The next guess is that a seat makes only one claim in each call, which spreads the lies over 20 blocks. `worst` and `storm` have their floor of 30 full blocks back, and have not been played since.
