# Bug 1105: only the command refused unsafe timing

With `ticks_per_move` at 1, a window of 217 is valid beside the reference budgets. But a move can take two ticks, so a lie can reach 222. The amendment leaves the budgets as they were, and looks harmless.
`kestrel amend` refused it, and the ledger took it from anyone who wrote the move by hand.

The check is now a rule: a window that allows for two ticks a move must go on doing so. That also holds on a trial, of which the rules know nothing.
`TestTheRulesRefuseAWindowThatNoLongerAllowsForSlowMoves` failed before.

`TestAnEpochIsPlayedByTheTermsUnderWhichItOpened` amended its window to 10, which is now refused. It uses 11, and its honest seat is still away for 15.
