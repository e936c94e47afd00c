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

**What that left.** A validator that was away until a later epoch had been recorded too could not check the false one. Nor could a node with an empty or damaged disk, or a watcher whose last checked state a restore had undone.

**The attack on the second fix.** On real processes a liar won and supplied his state while a provider and a watcher were down. Both raised the alarm once started, but first [bought and answered from the lie](bug-205-ready-on-a-state-that-was-not-checked.md).
[The watcher's file](bug-186-verdicts-died-with-a-watcher.md) raised no false alarm. The validator's check was only read.

**The third fix.** Every node now executes every epoch that it missed, as far as the replicas keep the blocks.

- The inputs of each recorded epoch are a part, its *annal*, which holds the hash of the one before. A head names the newest, so the holder of an old key cannot forge one for a true head.
- A validator walks back through the annals to the newest state that it has and that the ledger agrees with, or else to the first state, which replicas make again when asked. It executes from there on one core, with no history (`validator/check.go`).
  It wants one part at a time, and none while it owes a game its history or is answering a turn. This replaces the late run of the first two fixes.
- A replica reads an old epoch's messages from its archive when a seat asks, one epoch at a time and in turn, and rests three times as long as it reads (`replica/past.go`). No question waits for that.
- A watcher with no checked state that leads to the recorded one executes the chain from its genesis. So it also gets back the verdicts that it lost with its disk.
- Each status has `trusted_epoch`: the newest epoch whose end the node has only the ledger's word for. It is kept with the state, so a restart cannot make that pass for checked.
- A node remembers the false end whose alarm an operator has cleared, so that a check does not raise it again.

**Its tests.** `TestSaysSoThoughAnotherEpochWasRecordedSinceTheFalseOne`, unchanged but for its mark. Those in `validator/check_test.go`, and `TestAWatcherWithNothingToGoOnFromChecksTheChainFromItsGenesis`.
On real processes, `TestNodesWithEmptyDisksFindALieThatWonLongAgo` and `TestNodesWithEmptyDisksEndUpTakingNothingOnTrust`.

**What it cost.** A head is 40 bytes longer, the seats' port has version 7, and `checked-state` has version 2. A replica may hold one more inbox, and the first state until the first block is pruned.
A node with an empty disk spends one core on the whole chain, if that is younger than the retention, and holds one more state meanwhile. A restart begins that again. It was not run at the reference's size.
Meanwhile a watcher says `unavailable` for old verdicts, where it said `not_found`. It serves all else, and a provider buys, since both must recover by being started. Hostile seats can slow a validator's check, by asking for many other old epochs.

**What cannot be fixed.** Whether a state is the true end of an epoch depends on that epoch's start and messages. Once the replicas have pruned those, a node that has neither is left with their hashes, and nobody else that it may trust.
So a lie in a pruned epoch cannot be found, nor one in a later epoch by a node that has no state from before it and cannot compute one. Such a node says so in `trusted_epoch` and in its log, and checks all that follows.
Replicas whose `retention` is `forever` leave no such case.

**The attack on the third fix,** by its author, in tests. The holder of an old key told the truth about a lie, so that its alarm became void and passed for cleared. He also gave a lie's end as the first state. Both worked, and both are mended:
`TestAnOldKeyCannotPassALieOffAsOneThatWasCleared` and `TestAnOldKeyCannotPassALieOffAsTheFirstState`. He can still have a validator delete its older states, which costs what an empty disk does.

**The attack on the third fix, by someone else.** On real processes a wiped validator checked twelve small epochs while a hostile seat asked every replica for all of them in turn. It saw the open epoch recorded in 3.6 s, against 3.5 s with no such seat.
It raised no alarm, and ended with one state on its disk. Its check took 38 s, against 6.5 s. That delay grows with the epochs that are kept, for each that was missed, so a very long check can be made to lose its race with pruning. That was only reasoned.
Tests found two ways to lose a true alarm: [bug 341](bug-341-one-cleared-lie-excused-another.md) and [bug 342](bug-342-one-short-retention-ended-a-check.md). Reading found no way to a false one, since every input is held to a hash that a head names. The watcher's replay was only read.

**A race in this fix** failed `TestTheAlarmOutlastsAFaultOfTheDiskAtTheStart` under the detector. A state's basis was changed while the state was being saved. A copy is now changed.
