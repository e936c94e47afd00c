# Bug 900: a watcher waited for failing replicas anew in each epoch that it had missed

**How it showed.** [The outside check](../outside-checks.md) with seed 331 broke P59. A provider whose disk was rolled back was ready after 64 blocks, and the absence budget was 50, or 20 s.
It had nine epochs to execute, and waited about 12 s for each of two, since the only replicas that might still keep their blocks were failing.

**The cause.** The wait of [bug 560](bug-560-a-watcher-gave-up-while-the-keeper-was-away.md) was 30 s whatever the budget, and began again with each epoch. So it had no bound at the reference constants either: ten waits of 25 s pass their 240 s.

| option | verdict |
|---|---|
| Do not wait | A replica's restart would then have a provider buy on a state that it could have checked seconds later. |
| Scale each epoch's wait to the budget | The sum still has no bound. |
| One allowance for the whole gap: 30 s, or a third of the absence budget if that is less | Chosen. The rest of the budget is for the last try, which may take seconds, and for executing. |

Once that is spent the watcher serves on the ledger's word, says so in `trusted_epoch`, and goes on checking, as it already did after 30 s. So it can now reach that state sooner than it did.
The time that executing takes still [grows with the absence](bug-548-a-catch-up-that-grows-with-the-absence.md).

**The test.** `TestAKeeperThatKeepsFailingCannotHoldAWatcherBeyondTheAbsenceBudget` failed before. It also requires some wait, and that every epoch is checked in the end. Seed 331 was [played again later](../seed-331.md).
`TestAWatcherChecksTheEpochsThatItMissedOnceTheirKeeperIsBack` now gives its watcher the reference's budget, so that it still waits 30 s. Its checks are unchanged.

**On real processes,** with blocks of 100 ms and a budget of 30, a watcher was ready after 12 blocks when its only keeper was dead, and after 52 when that hung.
One try of a hung replica takes 4 s, whatever the blocks. So a trial whose budget is only a few seconds can still pass it.
