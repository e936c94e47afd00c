# Bug 563: a long outage of a keeper that lacks the first block

**It is open.** It is what is left of [bug 560](bug-560-a-watcher-gave-up-while-the-keeper-was-away.md), and that fix's author found it by reading.

**How it shows.** A watcher starts, and only a replica that is away keeps the epochs which it missed. After 30 s it goes on from the ledger's state, and overwrites its last checked one.
From then on it can check those epochs only from the genesis. If the keeper has pruned the first block, it never does, and `trusted_epoch` stays above 0.

**The test.** One case of `TestAWatcherChecksTheEpochsThatItMissedOnceTheirKeeperIsBack` is expected to fail.

**Why it is not fixed.** To wait with no limit would let one dead replica keep a watcher unready for ever. The cure is to keep the old checked state in a second file, and to have the replay begin from it. That has not been tried.
A replica with `retention = "forever"` avoids the bug.
