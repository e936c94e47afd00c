# One auditor, with one cursor

## The problem

A watcher starts from the recorded state on the ledger's word, and must then check the epochs that it missed. It had two loops for that, one from its checkpoint and one from the genesis, which shared eight atomics.
When the first gave up, it overwrote the checkpoint with a trusted state, and left the gap to the second, which needs the first block ([bug 563](bugs/bug-563-a-long-outage-of-a-keeper-without-the-first-block.md)).
The validator had a third loop. By their titles, 21 bugs came from alarms and these checks.

## The options

| | for | against |
|---|---|---|
| Keep the old state in a second file. | It is the smallest change. | A third place to start from, and more flags. |
| Leave all checks to watchers. | About 1,200 lines go. | A validator with no watcher would not notice that a lie had beaten it. |
| **One cursor, and one step for both daemons.** | Nothing is overwritten, and a replay survives a restart. | While the cursor is stuck, later gaps wait behind it. |

## The choice

`audit.Cursor.Advance` executes the next epoch, and moves only if that ends as the ledger says. A validator and a watcher both use it, and both raise an `audit.Lie`. Each fetches epochs in its own way: a validator may reach only the seats' port, and a watcher needs blocks for its feed.
The validator keeps its old states until it has checked past them, so it never had bug 563, and how it finds its start did not change.

The watcher's auditor is one goroutine, in one of five phases. Its cursor starts at the checkpoint, or else at the genesis. A replica that is away changes only the phase, so the watcher serves and the cursor stays.

"Never take a trusted state" cannot hold to the letter. A new watcher on a pruned chain would then never check anything. So the cursor is given up when no epoch can ever be executed from it:
every replica has pruned the next, the genesis lacks its accounts, or an operator has cleared the alarm for the lie that follows. `trusted_epoch` then says so.

Clearing an alarm no longer deletes the checkpoint. The auditor finds the same lie again, sees that it was cleared, and goes on.

## What is lost

- A new watcher on a pruned chain checks nothing, and has no verdicts for epochs that it misses, for as long as one listed replica stays silent. It used to check the later gaps meanwhile.
- A checkpoint that an earlier release wrote in the middle of a replay keeps its `trusted_epoch`. Delete it to have the chain checked again.

## The tests

| test | change |
|---|---|
| `TestAWatcherChecksTheEpochsThatItMissedOnceTheirKeeperIsBack` | Its marked case passes, and it has one more, with a lie. |
| the watcher's `watch` and `startWatching` | They start one loop in place of two. |
| `TestAWatcherIsReadyWithinTheAbsenceBudgetHoweverLongItWasAway` | Its heir is `TestAWatcherThatWasLongAwayIsReadyOnlyOnceItHasCheckedEveryEpoch`, with the same absences ([548](bugs/bug-548-a-catch-up-that-grows-with-the-absence.md)). |
| `TestAnOldKeyThatHoldsEveryPathCannotRaiseAnAlarm` | Its heir is `TestAnAlarmThatAnOldKeyRaisesOnEveryPathEndsWithTheFirstOtherReplica`, with the same thief ([390](bugs/bug-390-a-lie-took-the-seat-and-the-alarm.md)). |
| `TestTheClaimFileOfAnEarlierReleaseIsRead` | It is deleted with the code that it covered. No release wrote that file with one record. |
