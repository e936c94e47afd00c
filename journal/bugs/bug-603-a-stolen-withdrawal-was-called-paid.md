# Bug 603: a stolen withdrawal was called paid, and alarms went unseen

**How it showed.** With the validator down, a lie won that paid $499,987.51 to the liar in the place of a withdrawal of $25. `kestrel status` and both pages said that the money was in the recipient's account.
The explorer said "All is calm" under its own alarm. `status` and the wallet showed no alarm, and deposits were taken.

**The cause.** The index kept only each record's status. And only a watcher's own explorer ever asked for an alarm.

**The fix.** The index keeps each record's payee and amount, and the API gives them. One function in each client gathers the alarms. [The entry on the forecast](../forecast.md) has the options.
The page asks afresh just before it signs a deposit, also one that was stored before the alarm. An alarm that is raised after that cannot stop it.

**The tests.** `TestEveryoneIsToldOfALieThatWon` and `TestTheWalletHoldsBackAStoredDepositDuringAnAlarm` failed on `1bacc1fe`. So did `TestNothingIsCalledCalmWhileALieIsAhead`, for the time before the lie wins (bug 660).
