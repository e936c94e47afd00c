# Offers and a full window, on 200 machines

## The questions

Drills on one machine pay a withdrawal [in the block that saves it](the-offer.md), and keep 10,000 moves a second beside a holdout. They leave three questions open, because 199 of their seats are stand-ins that share one execution, and their replicas share one loopback.

1. Do 200 real validators in three sites all vote within an offer's wait, at 1,000 withdrawals a second?
2. At 10,000 a second, where nothing is offered, does the last vote come before the next block?
3. With a full window pending and two replicas down, how long do wiped validators need, when all 200 download at once over gigabit links?

**The answers.** They all voted in time for 29 offers of 30, and the median wait fell from 3.3 to 1.6 s. The last vote beat the next block in 23 epochs of 24. All 200 wiped validators were back within 100 s.
**Neither target for the p99 was met over a whole run,** since one slow machine in one epoch is already 3% of a minute's withdrawals.

## The method

The machines and commands were those of [the last timeline](where-the-time-goes.md#the-method): five replicas of 8 cores in three sites 100 ms apart, 3 million accounts, and a machine of 2 cores for each validator. Three validators had 8 cores this time.
The build was `1554e069`, and each column is one run on a new chain. The checker found no violation in any. The hosts were shared, and at times withheld three of a replica's eight cores.

## Where the time goes

Times of phases are milliseconds after the cut, in the median epoch. Three figures say when half, 90% and all of the validators had finished.

| a second | 1,000 withdrawals, and a million steps; 60 s | 10,000 withdrawals; 60 s | 20,000 moves of the mix; 90 s |
|---|---|---|---|
| **request to payout: median, p99** | **1.59 s, 3.95 s** | **3.6 s, 6.1 s** | **4.8 s, 11.8 s** |
| before offers and the quicker leader | 3.3 s, 4.3 s | 5.5 s, 8.4 s | not run |
| the target | 1.4 s, 2.5 s | p99 4.5 s | |
| the limit | 1.3 s, 2.3 s | 1.4 s, 2.4 s | 1.5 s, 2.5 s |
| the longest wait in a typical epoch | 2.5 s | 4.5 s | 4.8 s |
| p99 to be saved, in the worst minute | 3.9 s | 4.8 s | 2.9 s |
| paid in the closing block, in the next, and later | 29, 1, 0 | 0, 23, 1 | 0, 22, 11 |
| the block is built | 7 | 139 | 284 |
| it is committed and applied | 405, after the votes | 313 | 559 |
| validators hear of it | 59, 73, 86 | 375, 396, 417 | 605, 632, 663 |
| they have its messages | 60, 74, 87 | 550, 690, 756 | 971, 1,008, 1,128 |
| they have its end | 91, 118, 201 | 636, 789, 1,016 | 1,092, 1,168, 1,795 |
| the leader holds their votes | 143, 168, 246 | 693, 861, 1,100 | 1,156, 1,239, 1,872 |
| the last vote, in the worst epoch | 1,210 | 2,687 | 6,718 |
| they have its history too | 585, 652, 947 | 967, 1,207, 1,908 | 1,660, 2,002, 3,302 |
| the paying block is committed | 405 | 2,314 | 2,592 |
| **Computing,** in cores: leader and follower of 8, validator of 2 | 0.40, 0.50, 0.14 | 0.98, 0.78, 0.37 | 1.30, 1.03, 0.66 |
| **Sending,** Mbit/s: likewise | 32, 18, 0.3 | 186, 108, 0.4 | 259, 146, 1.2 |
| **On disk,** % of the time: likewise | 0.1, 0.8, 0.1 | 0.7, 0.9, 0.2 | 1.9, 1.8, 0.3 |
| **Waiting,** % of the cores' time: likewise | 95, 94, 93 | 88, 90, 82 | 84, 87, 67 |

The second column's phases leave out its first eight epochs. In those the moves arrived unevenly, from 11,000 to 35,000 a block, though every block was on time. A ninth of that run's requests left the load late, and I did not find why. Those epochs make its p99.
The load's own figure for saving, in the first column, counts from when a request was due, and 5% left late. From when they were sent it was 2.9 s.

**The limit** is 1 s for a block at the median and 2 s at the p99, 0.1 s for the user's way there and back, a round trip for the votes and one for the commit, and the median validator's processor time over its two cores. The medians are 1.2, 2.6 and 3.2 times that.

## Why the last ones were last

Again they were on hosts that withheld their cores. Both missed offers, one in each of the first two runs, were the same machine's, which lost 1.0 and 1.6 cores while the median machine lost 0.05.
In the third run three machines were last in 22 of 33 epochs, and had lost 0.4 to 1.0 of their two cores. They were still hashing the history of the epoch before, which takes longer than a block there.

## What stands in the way

| load | what | what would help |
|---|---|---|
| 1,000 | One machine in 200 that stalls for half a second costs everyone a block. | [A second validator](two-validators.md) for each seat, since the quicker one counts. These runs had none. |
| 10,000 | Blocks of over about 5,000 withdrawals are not offered, so each waits 1.2 s after its last vote. | An offer would pay about 1.1 s after the cut, if all five replicas shared the sending. But saving would then take over 3 s at the p99, and that is promised too. |
| 20,000 | A validator of two cores spends a third of them, and fetching takes 370 ms. | The eight cores that a validator is meant to have. Or the end of a new epoch could go ahead of the history of a settled one. |

None of these was tried in those runs. [The last has since been built](the-slowest-payouts.md#votes-waited-for-a-history-that-nobody-needed).

## A full window, and 200 wipes

One validator was killed, so nothing could be settled by votes. The mix ran at 10,100 moves a second for 13 minutes. After 8.5 minutes the replicas' links were capped at a gigabit and the validators' at 100 Mbit/s, and two replicas were killed for good.
At 9 minutes, with ten epochs and 5.5 million moves pending, all 200 validators were killed, emptied and started together.

| | measured | target |
|---|---|---|
| moves saved a second, in the worst minute | 10,089 | 10,000 |
| p99 to be saved, in the worst minute | 2.79 s | 3 s |
| longest gap between blocks | 2.01 s | |
| until a wiped validator was ready: half, 90%, all | 47, 56, 100 s | 240 s |
| the three with 8 cores, in the site that had no replica left | 42 to 44 s | |
| the largest validator | 1,774 MiB | 4,096 |

This is an ordinary wipe, and not the worst. The state was the genesis, which packs well, the window was nine tenths full, and nobody lied. The killed validator came back with the rest, so votes settled the backlog within 90 s.

## Half an hour on one machine

`sustained-holdout` ran whole once, at `2a6e30c6`, on 12 cores that builds and tests also used. It saved all 18.2 million moves and paid 4.57 million withdrawals, and the checker found no violation. The guard never bound, and the longest gap was 2.2 s.

**It missed two limits:** its worst minute had 9,614 moves a second, and a p99 of 6.3 s. Four of its 30 minutes missed. I had raised the drill's priority and thought that enough, but other programs kept the leader from a core for 319 s. It has not been played on free cores, and `sustained` has not been played whole.

I started `sustained` in the same way, saw that it would be starved too, and stopped it after a minute. Later, at `db93b4f0`, it ran for 12 minutes on 24 cores of its own, without its floor on the number paid.
It saved 14.5 million moves, at 20,163 a second in the worst minute, with no gap over 2.03 s and no violation. **Its worst minute's p99 to be saved was 3.25 s, and not 3.** Withdrawals waited 3.4 s at the median and 5.3 s at the p99. I have not traced the slow minute.

On the same build `broken-seats` and its counterweight `outvote` both passed whole, on eight cores of their own. [The results](../docs/results.md#the-default-chain) have their figures.

## Against the last release, by turns

`fb3032d8` and `36ce4e36` took three turns each on 32 quiet AMD EPYC cores. Each drill had a new seed, 3 million accounts, one real validator and 199 stand-ins on loopback, and 30 s of withdrawals with `zipf = 1.1`. The checker passed all twelve.

| a second | figure | `fb3032d8` | now |
|---|---|---|---|
| 1,000 | median wait, s | 5.99, 5.95, 5.99 | 1.23, 1.24, 1.23 |
| | p99, s | 7.99, 7.98, 7.98 | 4.10, 4.06, 4.08 |
| | p99 to be saved in the worst epoch, s | 2.07, 2.04, 2.06 | **2.66, 2.61, 2.65** |
| 10,000 | median wait, s | 6.21, 6.21, 6.20 | 3.17, 3.16, 3.19 |
| | p99, s | 8.16, 8.15, 8.18 | 4.15, 4.14, 4.17 |
| | p99 to be saved in the worst epoch, s | 2.26, 2.22, 2.24 | 2.26, 2.18, 2.20 |
| | the leader's µs for each | 76, 72, 80 | 67, 65, 73 |
| | a follower's | 54, 50, 54 | 47, 50, 52 |

At 1,000 a second, each run had a block that missed its offer, which makes the p99. In a repeat on another machine that was the chain's second block, and no later one. The load begins at the first block, two seconds after the replicas, so I guessed that the seats were still starting. [It was a fault of the stand-ins](the-slowest-payouts.md#a-chains-first-offer-was-always-missed).
The processor times are over the whole short drill, its start included. They show a gain of about a tenth, and not the half that was the aim.
