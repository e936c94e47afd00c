# Bug 604: the validator was blamed for stopped ticks, and broken promises were repeated

**How it showed.** A firewall dropped the replicas' probes, so no block was a tick. `kestrel status` said that the claim came too late, and that no honest validator had kept within its budgets.
It had claimed in the second block after the close. The wallet's form went on promising "3 minutes at the latest".

**The cause.** The forecast counted blocks, where the budgets count ticks. The form had a reckoning of its own, which knew of no delay.

**The fix** is [one forecast](../forecast.md), which knows the game's ticks. The game's page and `kestrel game` had the same slip, and called every block that was no tick a full lane.
And when the ledger had lost its majority, `kestrel status` said that no replica answered, and blamed the user's settings (bug 662). It now gives what each replica says.

**The tests.** `tools/repro/stopped-ticks.sh` and `TestNobodyIsPromisedATimeWhilePayoutsAreDelayed` failed on `1bacc1fe`. `TestADelayIsGivenItsTrueCauseAndEndsThePromise` has each cause.
