# Bug 2342: four answers to "can withdrawals be paid?"

**Found by** the owner's review.

**How it showed.** A user was told that nothing would be paid, while `safe-to-stop` said nothing, and no alert of the ledger's fired until the promise had run out. `/readyz` knew of stopped ticks only if the probes were the cause.

**Cause.** Each of the four worked it out from signs of its own.

**Fix.** `forecast.Stoppage` gives the one answer, from the outlook of the oldest unpaid epoch. `safe-to-stop` repeats it, the alert `PayoutsStopped` fires on it, and `/readyz` fails on the part that the replicas cause.

`/readyz` does not fail for a missing validator or a short escrow. All five would then leave a load balancer, and no withdrawal could be saved. `safe-to-stop` does not refuse, since a restart may be the cure. It still refuses a stop that would end the ticks.

**Cost.** `/readyz` also fails once an epoch has waited 20 blocks for a tick.

**Tests.** `TestOperatorsHearOfAStoppageJustWhenUsersDo`, and a row each in `upkeep/stop_test.go` and `deploy/alerts_test.yml`.
