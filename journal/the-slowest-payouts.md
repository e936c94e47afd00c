# The slowest payouts

**State:** built. No rule of the ledger changed. [docs/votes.md](../docs/votes.md#paying-in-the-block-that-saves) has the policy, in rules 24 and 35.

[Offers](the-offer.md) met the median's target, and [three things](offers-on-200-machines.md) kept the p99 from its own. One was the drill's fault, and two were the product's.

Unless it says otherwise, each figure is from one drill with 3 million accounts on six Xeon cores of its own, on loopback. The data was in memory, so a commit paid for no disk. The checker found no violation in any run.

## A chain's first offer was always missed

Thirty seconds at 1,000 a second had a p99 of 4.1 s in every run. We had guessed that the seats were still starting, and meant to have the drill wait for them.

**That guess was wrong.** The debug log showed one vote on the first offer, and 200 on each later one. The one was the real validator's, which had been ready for 2.7 s and had the end 64 ms after the offer.
The 199 stand-ins passed, since they looked for an offer's start only among the epochs that they had executed. Waiting for them would have changed nothing.

| 199 stand-ins, and 1,000 withdrawals a second | median | p99 |
|---|---|---|
| before, for 30 s on 32 cores, three runs | 1.23 to 1.24 s | 4.06 to 4.10 s |
| before, for 14 s | 1.49 s | 4.05 s |
| the stand-ins start from the state that they joined at, for 30 s | 1.14 s | 2.06 s |

The drill still starts its load at once. In a scenario with lies the stand-ins still pass the first offer, or a group that attacks at once might find its epoch gone.

A change of leader has no such fault. On the simulated clock, with the leader killed, no withdrawal sent from a second later waited over 2.04 s.
A real validator can still miss a chain's first offer, if it is downloading the genesis. That took 1.9 s in one run of `at-once`, and users would meet the same.

## A slow seat cost two blocks, and not one

In `at-once` a seat needs 1.2 s for each vote. The leader waited 0.6 s for it in vain, and only then committed. The seat's vote on the committed epoch so came after the next cut, and the epoch was paid two blocks late.
The next epoch then spanned two blocks, and all this happened twice.

**Yet the leader had that seat's vote on the offer, 0.7 s before the next cut, and threw it away.** It now gives such votes to the next block, with the offer's pages. A slow seat's lag so runs from the offer, however long the leader waits.

| option | p99 beside the slow seat | verdict |
|---|---|---|
| As it was, on other cores and a real disk. | 6.32 s, and 6.61 s at most | |
| Stop waiting after one miss. | over 4.7 s, counted, since the first miss alone delays 4 s of requests | No. Each stall of one machine would also cost two blocks. |
| Wait for 0.3 s, and not 0.6. | not run | No. It only moves the edge to a lag of 1.5 s. On 200 machines the last vote has taken 0.5 s. |
| Put the next cut off by the time waited. | not run | No. Saving would pass 3 s. |
| Pool the late votes, as a backing's are. | not run | No. They would take slots that the guarantee needs, and be flooded for nothing. |
| **Hand them to the next block, unpooled.** | **4.44 s, and 4.73 s at most** | Built. |

The scenario's other three spans stayed at a p99 of 2.12 to 2.17 s. The p99 to be saved, in the worst epoch, was 2.80 s, against 2.63 s before. That is the block of the second wait, which now also pays the epoch before. I did not part that cost from the noise of one run.

Such a vote never displaces one on the same epoch that came by a backing. The leader checks its signature first, since a refused tally would cost a tick. That is at most one check for each seat, and none in a block after an appendix.

**It does not help a validator that needs over a second to compute the end.** That one gives up on the offer, and passes.

### Can one seat make every block 0.6 s later?

Yes. A seat that replies after 0.55 s makes the leader wait that long in each of 20 blocks, on the simulated clock. Every block is still a tick, and pays its own withdrawals. So saving and payout both have a p99 of about 2.6 s, by count, where without the wait they would have 2.0 and 4.0 s.

| way to bound it | why not |
|---|---|
| A budget for all waiting. | That seat would then cost each withdrawal 2 s in place of 0.6. |
| Back off after waits in vain. | It stops a seat that misses two offers in three, but not the one above, so the worst p99 for saving is the same. An honest machine that stalls now and then would cost more blocks. |
| End the wait when a seat passes. | It saves 0.6 s in two blocks when an honest validator passes. A hostile seat would just be silent. |

None was built. The wait's own limit is the bound.

## Votes waited for a history that nobody needed

An epoch's run began from the end of the run before, and that came only with its history. If a history took longer than a block, each vote waited for the rest of it, though the same head said that its epoch was settled.

The validator now stops such a history when the next epoch closes, and holds the preview's end, provided that the ledger has confirmed that very end for the same inputs.
A confirmed epoch has no game left, and a validator that comes late only replays one anyway. So no deadline is touched, and the pending epoch's own history, and with it the claim, begins sooner. A history goes on if a head names a winner to compare it with.

The drill had one validator on one core, which it shared with three busy loops, as on a host that withholds its cores. The load was 10,000 moves a second of the mix for 26 s. The builds differed by this change alone, and took turns.

| | before | after |
|---|---|---|
| request to payout, median | 7.07 s, 8.11 s | 4.15 s, 4.19 s |
| its p99 | 11.80 s, 11.94 s | 6.12 s, 6.14 s |
| the leader holds the vote, after the cut, in the median epoch | 2.46 s, 2.51 s | 1.33 s, 1.54 s |
| in the worst epoch | 4.33 s, 4.10 s | 1.88 s, 1.68 s |

With the core to itself and more steps, the old build had each history within 2 s of the cut, so there is nothing to gain there. It was not run at 20,000 a second.

**The p99 is still 6.1 s, because every second epoch's pages came a block after its settlement.** A seat is asked for early pages only in a turn, and it earns a turn by a history, or by pages that are overdue. Here the only seat finished no history.
By those rules any seat that does finish one is asked. I left the turns alone, since the dispute's guarantee rests on them.

| other option | why not |
|---|---|
| Begin the next preview beside the old history. | They would share the cores that are short, and histories would pile up. |
| Stop the history and replay the epoch. | It computes again an end that the preview holds. |
| Never make the history of a settled epoch. | The code that defends would then run only in a dispute. Now only a validator that is too slow goes without that rehearsal. |
| Put off the history of a pending epoch too. | A lie on it may come at any time, and its claim has a deadline. |

## The timeline's negative means

`tools/timeline` gave a negative time from a validator's end to the leader's holding its vote. It was reported of epochs that span two blocks, but a drill with such epochs showed none.
The logs of 200 machines showed the cause. The leader logs only a seat's first vote, and the tool paired that with both [twins](two-validators.md). It now takes the first of them to have the end.
It could also put a vote before the inbox, if the end had come from an offer.

On those logs the two means went from -3.7 and -33.3 ms to 16.9 and 31.2 ms. Single steps between two machines are still as low as -21 ms, presumably by their clocks.
