# Bug 1602: `stuffing` filled too few blocks

**Found by** playing every scenario. `stuffing` wants 10 full blocks, and had one. `worst` and `storm` had lost their floor of 30.

**Wrong guess.** We blamed [bug 1860](bug-1860-a-late-return-with-over-a-lane.md). With that fixed, a run on 13 quiet cores had 3.

**Cause.** The liars had become weak, and the ledger was sound. A count of each block's moves showed two reasons.

- Since [the hearing](../hearing.md), a seat makes one claim in a round. The liars split each lie as soon as it was in, which spread 19,104 moves over the 16 rounds of claims and those after.
- They offered a lane and a half in each round. A round lasts longer the more it brings, so that gave one full block and a half-empty one.

**Fix.** In a scenario with a floor on `full_blocks`, a group with a lane of claims waits until all are in. It then gives all its due moves together, just after a block. No scenario's file changed, and no other scenario's liars did.

| `stuffing` | full blocks, of 12 that its moves could fill |
|---|---|
| a simulated cluster, volleys two ticks apart | 12 |
| five cores, the same | 2, since the liars could not work their moves out in time |
| 15 quiet cores, the same | 9, since each wave of honest answers began in mid-block |
| **15 quiet cores, no pause between volleys** | **10,** and every promise held |

Each row is one run. Without the pause, the liars' next moves top up the block in which the honest ones begin. Ten leaves no margin, and half of those moves are the validator's, so the drill needs its 14 cores.

**`worst`** needs 30 of the 31 lanes that its moves can fill, and nobody answers its liars. Each row is one run on 13 cores. The first two were not followed to the end.

| liars who prove give | full blocks |
|---|---|
| all that is due, with no pause | 28, since splits and proofs shared nine blocks, and two waves ended in mid-block |
| one lane at a time, with no pause | 3 of the first 7 lanes, probably since rounds began in mid-block |
| **whole lanes of splits, two ticks apart, and then the proofs** | **30,** and it passed with a wait of 545 blocks |

`stuffing` had 9 with whole lanes and 6 with single ones, on 13 cores, so its liars still give all that is due.
We had failed to stop each earlier run of `worst`, so every run after the first row shared its cores with up to three of those. That may explain some of the differences, and these options deserve another try.

**A second reader** saw only the first of those, and played a smaller `worst` twice on each build. The volleys filled 21 and 24 blocks against 8 and 10, and the wait was 124 and 134 s against 107. But in blocks it was 90 and 91 against 94 and 96, since steady liars slow more rounds. So `worst-steady` keeps the old attack.
A tester saw that `storm` and `stuffing` had lost their steady liars too. `storm-steady` and `stuffing-steady` keep those, with every other limit the same. Neither has been played.

**Test.** `scenarios/stuffing.toml`, which `.ci/long` plays.
