# 5013: after a restore, a waiting client got a stranger's verdict and result

**Found by** a model's test of the clients.

**How it showed.** `apps.call` for 3 tickets returned another caller's 7. An overdraft of $5,000 printed "Kestrel accepted it".

**Cause.** The question had only an epoch and a number, which the restored ledger gave to another move.

**Fix.** A `MessageID` names its move, and a watcher refuses one that is not in its place. The commands and the TypeScript client ask the ledger themselves after each answer.
That covers `payout`, `feed`, `status`, the page, and the rejection that a command stores. `status --wait` no longer ends as if a lost transfer were saved. See [the decision](../a-verdict-names-its-move.md).

**Tests.** `TestNoCommandTakesTheVerdictOfTheMoveThatARestorePutInItsPlace`, `TestAWatcherGivesNoVerdictOrResultForAMoveThatIsNotInItsPlace` and `sdk/test/places.test.js`.

**Cost.** One more call to the ledger for each verdict. A message whose block is pruned is answered only without its `move`.
