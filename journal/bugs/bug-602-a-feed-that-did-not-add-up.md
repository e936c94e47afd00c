# Bug 602: a feed did not add up when calls moved money

**How it showed.** A swap that spent $100 was listed with `sent` 0, and one that paid $50 with `received` 0. The feed added up to $500 beside a balance of $450.

**The cause.** A feed took each amount from the move, and the contract lets a call spend its sender's balance and raise anyone's.

**The options.**

| | why not |
|---|---|
| The guest writes events. | Old guests write none, and a slip in them would be a wrong feed again. |
| Forbid a message to change an account that it does not name. | It weakens the contract, and stored chains may do so already. |
| Compare the balances after each block. | A watcher that catches up from an inbox does not see blocks, so two watchers would list different events. |
| **Watch the stores of each message.** | It was chosen. |

**The fix.** A watcher keeps every change of a balance that its message's verdict does not imply, 32 bytes each, in `changes/`. One to an account that the message names corrects that event. Any other is an adjustment, an event of its own at the end of its block.
A feed passes an epoch only with that epoch's changes, so one answer spans at most 64. The command and the TypeScript client take only amounts and adjustments from the watchers, and only if all agree.

The built-in guest is known by its digest, and skips all this: it is executed in whole blocks, as before, and keeps no such file.

**Bug 650, found on the way.** At each start a watcher read the recorded epoch's verdicts out of its state, and wrote them over its file. After a guest had stopped, those were an older epoch's, so a lost deposit read "accepted".
For a custom guest it now uses only what it has executed.

**Limits.** An epoch with over 3 million such changes stops every feed with `data_loss`. Watchers of earlier releases kept no changes, so for their epochs a watcher executes the chain again, or says `data_loss` if that is pruned.

**The tests.** `TestAFeedAddsUpWhenCallsMoveMoney` runs real processes, and wants the same events after a restart, without `changes/`, and from an empty disk. `TestAFeedListsEveryAdjustmentOnceAndPassesNoEpochThatItLacks` covers the paging.
