# Bug 1440: a forecast that a fault overtakes

Closed, as a fault of the outside check's rule. The product is unchanged. `expected` assumes that every block to come is a tick. If the clock stops later, or the honest validator goes away, the payout is later by as much. `latest` is still kept, and no money is at risk.

The outside check wanted half of all expected heights within 25 blocks (P76). With seed 1069, one chain's clock stood for about 65 blocks, and the median was 36. `TestMostForecastsAreNearThoughTheClockStopsLater` showed the same.

## The rule was changed, and put back

`34391858` [had the rule take off](../failures-under-load.md#forecasts-that-a-fault-overtook) the ticks that a game lost after a later fault began. Its second reader found two things.

- **The old rule does ask for more than the documents.** They call the height likely, and the times estimates. The check makes a rare fault certain.
- **The new rule was not as strict.** Any fault on either validator began the excuse, even one that must cost no tick, and it lasted until the payout. Take a ledger that ticks in only half of its blocks, and forecasts as if it ticked in all.
  Its forecast is off by 100 blocks. Hang the second validator's disk for 0.1 s afterwards, and the new rule made that 16, and passed it.

So the old rule came back, and a seed in which most forecasts were overtaken failed it.

| option | verdict |
|---|---|
| Forecast more cautiously | Every calm forecast would be wrong. |
| Give no `expected` while a game runs | Users would lose a figure that is usually within 8 blocks. |
| **Excuse only the blocks without a tick while a later fault had stopped the clock or the only validator** | Chosen. |

## Why the rule was wrong

Take two chains that are alike up to a forecast, and stop the clock of one for 65 blocks afterwards. Both give the same forecast, and their payouts lie 65 blocks apart. No figure is within 25 of both, so no ledger could pass.

## The rule now

The limit is still a median of 25 blocks, either way, over the same forecasts. Each is first moved by the blocks that the game was seen to lose, if all of this holds:

- The fault began after the forecast was answered, and the block was made while it lasted.
- It was `no_probes`, and the block was no tick. Or it took the only running validator wholly away, and the block had no claim, or was a tick that the true claim did not gain.
- The withdrawal's epoch really ran over by as much. A game that ends by elimination loses nothing, and a continuous epoch next to never gets any excuse.
- If it was an earlier epoch's game, the withdrawal's epoch closed late by as much. A first version lacked this, and its second reader showed an error of 40 that it took for 0.

The time that the clock or the validator needs to come back is not excused.

| planted in `judge_test.py` | the error that the rule finds |
|---|---|
| The ledger that ticks in half of its blocks, and a hang of 0.1 s on the second validator | all 100 |
| The same, with the only validator dead for 0.1 s or throughout, or with probes lost for 0.1 s | all 100 |
| Each error from -80 to 80, with no fault, a stopped clock, or a wiped validator | just that error |
| 40 ticks lost beside a hung disk, one cut path, a dead replica, or a dead validator whose twin runs | all 40 |
| 40 lost to a fault that began before the forecast | all 40 |
| 40 lost, of which 10 fall within the fault | 30 |

Every forecast of three real records was then moved by the same number of blocks. The third has the seed and the themes of the chain that had failed.

| record | median error, old and new | moves that the old rule passes | and the new |
|---|---|---|---|
| continuous, with a wiped validator | 1, 1 | -26 to 24 | -26 to 24 |
| hourly, with restarts | 1, 1 | -24 to 26 | -24 to 26 |
| `no_ticks`, `only_a_bad_disk`, `gap` | 12, 7 | -17 to 25 | -25 to 25 |
| only the 1,830 of its 4,005 forecasts that were overtaken | 57, 23 | 32 to 82 | -2 to 48 |

In the third row the new rule passes moves of -25 to -18, which the old one failed there, and passes on a calm chain. In the fourth, the old rule passed only forecasts that were wrong when they were made.
The 23 is close to the limit, since the clock stands for about 19 blocks after probes return. Each run now also plants such a move in every record.

`TestMostForecastsAreNearThoughTheClockStopsLater` keeps its stop and its limit. It adds the stop to the forecasts from before it, and each of those must then be exact.
