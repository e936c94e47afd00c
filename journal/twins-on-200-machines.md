# Two validators for each of 200 seats, on real machines

## The questions

[The last run](offers-on-200-machines.md) had one validator for each seat, and missed both targets for the p99, since one stalled machine in 200 delays everyone. The default is two. One machine cannot run 400 real validators at speed.

1. Does the second validator bring the p99 within 2.5 s at 1,000 withdrawals a second, and 4.5 s at 10,000?
2. What does it cost the replicas, which must now send every offer and every block twice as often?

**The answers.** With twins the p99 was 2.43 s at 1,000 a second, which meets its target, and 4.53 s at 10,000, which misses by 0.03 s. The median of 1.47 s misses its 1.4.
Twins cost the replicas up to half as much sending again, and no processor time that shows.

## The method

The replicas, sites and commands were those of [the timeline](where-the-time-goes.md#the-method). Each of 200 machines of 4 cores ran one seat's validator on two cores, and on the other two the twin of a seat at another site.
The build was `ab1bbb85`. One chain took four loads in turn, each once, and all twins were stopped after the second. The loads began only when all 400 validators were ready. The checker found no violation in any.
The hosts were shared: they withheld 0.2 to 2.8 of a replica's 8 cores, and up to 1.1 of a validator machine's 4.

## Where the time goes

Times of phases are milliseconds after the cut, in the median epoch. Three figures say when half, 90% and all had finished. For votes that counts seats, and otherwise validators.

| withdrawals a second | 1,000 and a million steps, with twins; 120 s | without | 10,000, with twins; 60 s | without |
|---|---|---|---|---|
| **request to payout: median, p99, longest, s** | **1.47, 2.43, 2.63** | 1.56, 2.54, 2.79 | **3.47, 4.53, 4.85** | 3.56, 4.75, 6.68 |
| the target | 1.4, 2.5 | | p99 4.5 | |
| [the limit](offers-on-200-machines.md#where-the-time-goes) | 1.3, 2.3 | | 1.4, 2.4 | |
| p99 to be saved, in the worst epoch, s | 2.61 | 2.84 | 3.20 | 3.98 |
| epochs paid in the closing block, and in the next | 58, 0 | 58, 0 | 0, 29 | 0, 29 |
| the block is built | 9 | 10 | 109 | 124 |
| it is committed and applied | 323, after the votes | 397 | 271 | 328 |
| validators hear of it | 67, 78, 99 | 65, 77, 97 | 334, 345, 380 | 395, 406, 421 |
| they have its messages | 68, 78, 100 | 66, 77, 98 | 606, 657, 739 | 588, 639, 699 |
| they have its end | 95, 118, 211 | 96, 117, 207 | 675, 731, 999 | 652, 730, 837 |
| the leader holds their votes | 60, 155, 183 | 149, 167, 258 | 569, 767, 818 | 725, 789, 904 |
| in the worst epoch: the last end, and the last vote | 615, 307 | 490, 482 | 3,003, 1,130 | 1,474, 1,545 |
| the paying block is committed | 323 | 397 | 2,271 | 2,374 |
| **Computing,** in cores: leader and follower of 8, validator of 2 | 0.57, 0.43, 0.12 | 0.60, 0.45, 0.13 | 0.95, 0.75, 0.34 | 0.92, 0.69, 0.35 |
| **Sending,** Mbit/s: leader, follower | 45, 20 | 33, 18 | 238, 182 | 171, 128 |

The phases leave out each load's first epoch or two, and the waits do not.

## What the twin gains by itself

About 0.1 s at the median and the p99, which is less than I expected. These hosts happened to stall no machine for long in the runs without twins, so those met every offer too. The earlier p99 of 3.95 s was one missed offer in 30.
The gain is in the margin. In the runs with twins one validator took 615 ms, which would have missed the offer, and another took 3 s, which would have cost a block. Neither delayed anyone.

Part of the 0.1 s is only distance: with twins, two thirds of the seats have a validator at the leader's site. The hosts also withheld more from the replicas in the later runs.

## What is left

At 1,000 a second the wait is 1.13 times its limit at the median. The rest is the slowest seat's vote.

At 10,000 the leader holds the last vote after 0.8 s, and then waits 1.2 s for the next block. That is [the choice not to offer large blocks](the-offer.md), which keeps saving near 3 s.
A load of 20,000 moves a second was to follow on the same chain. It could not begin, since each `kestrel load` that makes calls buys half of the kernel's heap unless `--app-cells` says otherwise.
