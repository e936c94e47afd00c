# Bug 5541: beside a late seat, a slow validator's probation soon ends

**Open.** `TestOneEpochInHalfAWindowEndsNoProbation` is marked, and shows the first cause. It costs users time, and no money.

**How it showed.** In the set-up of [bug 5540](bug-5540-a-fetched-vote-on-a-busy-chain.md), a model saw the slow seat awaited and passed over again and again, in 4 runs. In one it was passed over at blocks 534, 1145 and 1549.
`727021fe`, which awaits no slow seat, had no second window in one run. It had one gap of 134 blocks, which nobody traced, and the tester then raised the script's limit from 100 blocks to 200. The control was too short to count.

**The causes** are in [bug 5200's fix](bug-5200-a-validator-that-was-too-slow-kept-coming-back.md).

1. A probation ends when the validator reaches the newest confirmed epoch. While that stands still, one executed epoch is enough. It said "keeps up" 3 to 7 s after "could not keep up".
2. The probation's slack is counted in epochs. Beside a late seat it is 4 of a window's 10.
3. Probably, a replay is so much cheaper than a history that the validator can replay its way back, and still cannot vote in time.

**Where to go on.** Measure the validator's pace in steps against the ledger's steps, and not in confirmed epochs, which other seats control.
