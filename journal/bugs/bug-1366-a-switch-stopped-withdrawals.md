# Bug 1366: a switch of terms stopped withdrawals for a window, with no liar

**The question** was whether the wait of the first epoch of new terms breaks "no withdrawal's wait restarts". It does not. What was saved before the switch keeps its epoch and its terms.
In `tools/repro/defenders.sh` every withdrawal, before and after a switch, is paid by the block that it was first promised.

**What was wrong.** That epoch waits for a record, and a record waited until the state before the last had been kept for a window. So with every seat agreeing, all new withdrawals stood still for up to 58 blocks of a window of 60.
At the reference constants that is ten minutes, where 4 to 8 s is usual. A record comes every 512 blocks, so about three switches in five would meet some of it. If a target was waiting too, it was two windows.

**Fix.** Once every epoch of the old terms is paid, a record does not wait. The older state is kept so that a wiped validator need not begin its download again during a game.
Now there is no game, and the next starts from the recorded state, just as an hourly one does. The same switches take at most 6 blocks. The rule only allows more, so stored blocks replay as before.

| other option | why not |
|---|---|
| Close once the old epochs are paid, with no record | Unrecorded epochs would have two sets of terms, and so would the guard. |
| Put off the switch until no state is kept | Under load some state always is. |

**What is left.** If a seat holds out, that epoch still waits for the old games and then for its own, since [terms are never mixed](../amendments.md). Its forecast, the checker and the outside check still allow a window for each upload.

**Tests.** `TestTheFirstEpochOfNewTermsWaitsForPaymentsAndNotForKeptStates` is new. `TestTheFirstEpochOfNewTermsKeepsItsForecast` required some wait of half a window, to show that it had met one. It now allows at most 6 blocks, and failed with 58 before. Its checks of the forecast are unchanged.
The checker's model has the new rule.
