# Bug 600: a guest that stopped kept every later deposit of its epoch

**How it showed.** A custom guest followed a null pointer in a call. A later deposit of $700 stayed in the escrow, the command exited 0, no alarm rose, and the depositor's feed stopped for good.

**The cause.** The ledger never learned what became of a deposit. The watcher cleared the verdicts of the whole block in which the guest stopped, and took "no verdict" for one that it had lost.

**The fix.** [A deposit is refunded](../refunds.md) unless its record accepts it. A watcher gives a custom guest one message at a time, so it knows where that stopped, and calls the rest `unanswered`.
It raises an alarm while such an epoch is unconfirmed. If the guest declares no contract, the deposit is still lost. That alarm names it, and stands until an operator deletes `mishandled-deposit`.

**The tests.** `TestADepositComesBackWhenTheGuestStopsBeforeIt` and `TestAWatcherRaisesALastingAlarmWhenAGuestWithNoRefundsLosesADeposit` run real processes. `TestAWatcherKnowsWhatBecameOfEachDeposit` has ten kinds of fault.
`TestGivesNoVerdictThatAStoppedGuestLeftFromAnOlderEpoch` now expects "unanswered" in place of no verdict.
