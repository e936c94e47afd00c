# Bug 563: a long outage of a keeper that lacks the first block

It is what was left of [bug 560](bug-560-a-watcher-gave-up-while-the-keeper-was-away.md), and that fix's author found it by reading.

**How it showed.** A watcher starts, and only a replica that is away keeps the epochs which it missed. After 30 s it goes on from the ledger's state, and overwrites its last checked one.
From then on it can check those epochs only from the genesis. If the keeper has pruned the first block, it never does, and `trusted_epoch` stays above 0.

**The fix.** The watcher has [one cursor](../one-auditor.md), which stays where it is while a replica that may keep the next epoch is away.

**The test.** One case of `TestAWatcherChecksTheEpochsThatItMissedOnceTheirKeeperIsBack` failed before.
