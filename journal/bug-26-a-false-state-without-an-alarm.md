# Bug 26: a validator that was cut off took a false state without an alarm

**How it showed.** It was cut off from before a close until a lie was recorded. It then dropped its run, downloaded the false state, and said `ready` and `agrees`.

**The cause.** Once an epoch is recorded, no head named its inbox, so the run could not be finished.

**The fix.** Each head names the start and the inbox of the recorded epoch. A run that began from that start is finished beside the other work, only to compare its end with the ledger's.
It pauses while a game is open whose history is not ready, so that it takes no core from a defence.

**The test.** `TestSaysSoWhenAFalseStateWasRecordedWhileItWasCutOff`.

**What it cost.** A head is 76 bytes longer. After a cut there may be three runs in memory for a while, in place of two.

**The attack on the fix.** On real processes, a validator that was paused until a lie was confirmed raised the alarm when it woke. The liar never supplied his state, so the case after a record was run only in the test.
A validator that was restarted after the record, or returned once the next epoch had closed, still raised none. Nor did a watcher that was restarted.

**The second fix.** Replicas keep the recorded epoch's messages until the next is recorded. A validator that holds the recorded state only on the ledger's word looks for the state before it, in memory and on its disk, and executes that epoch beside its other work (`validator/check.go`).
It deletes the older state only afterwards, so a restart begins the check again.
A watcher keeps the last state that it has checked, and executes every epoch that it missed from the replicas' old blocks (`provider/audit.go`). It holds the messages to the inbox's root, so a restore raises no false alarm.

**Its tests.** `TestSaysSoHoweverLateItReturnsAfterAFalseStateWasRecorded`, `TestARestartDoesNotEndTheCheckOfARecordedState`, `TestReplicasServeTheRecordedEpochsMessagesThoughTheNextHasClosed` and `TestAWatcherRaisesTheAlarmForALieThatWonWhileItWasDown`.

**What it cost.** A replica holds up to 72 MiB more. A validator that was away executes one more epoch, and holds a third state meanwhile. A watcher writes its state once in each epoch. A validator says `ready` while it checks, since it does defend. A watcher [no longer does](bug-205-ready-on-a-state-that-was-not-checked.md).

**What is left (open).** A validator that is away until a later epoch has been recorded too cannot check the false one. `TestSaysSoThoughAnotherEpochWasRecordedSinceTheFalseOne` is marked for that.
It gets no blocks, so heads would have to name older epochs, and replicas serve their messages from the archive. That has not been built. Any watcher with its disk raises the alarm in that case.
A node with an empty disk, or one that was away for longer than the retention, has nothing to check from: the replicas keep no older state but the first, and prune the blocks that lead on from that.

**The attack on the second fix.** On real processes a liar won and supplied his state while a provider and a watcher were down. Both raised the alarm once started, but first [bought and answered from the lie](bug-205-ready-on-a-state-that-was-not-checked.md).
[The watcher's file](bug-186-verdicts-died-with-a-watcher.md) raised no false alarm. The validator's check was only read.
