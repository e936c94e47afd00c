# Bug 1440: a forecast that a fault overtakes

Open. `expected` assumes that every block to come is a tick. If the clock stops later, or the honest validator goes away, the payout is later by as much. `latest` is still kept, and no money is at risk.

The outside check wants half of all expected heights within 25 blocks (P76). With seed 1069, one chain's clock stood for about 65 blocks, and the median was 36. `TestMostForecastsAreNearThoughTheClockStopsLater` shows the same.

## The rule was changed, and put back

`34391858` [had the rule take off](failures-under-load.md#forecasts-that-a-fault-overtook) the ticks that a game lost after a later fault began. Its second reader found two things.

- **The old rule does ask for more than the documents.** They call the height likely, and the times estimates. The check makes a rare fault certain.
- **The new rule was not as strict.** Any fault on either validator began the excuse, even one that must cost no tick, and it lasted until the payout. Take a ledger that ticks in only half of its blocks, and forecasts as if it ticked in all.
  Its forecast is off by 100 blocks. Hang the second validator's disk for 0.1 s afterwards, and the new rule made that 16, and passed it.

So the old rule is back, and a seed in which most forecasts are overtaken fails it.

| option | verdict |
|---|---|
| Forecast more cautiously | Every calm forecast would be wrong. |
| Give no `expected` while a game runs | Users would lose a figure that is usually within 8 blocks. |
| Excuse only the blocks without a tick while a later fault had stopped the clock or the only validator | This looks right, and would close the bug as the rule's. It needs an author and a second reader. |
