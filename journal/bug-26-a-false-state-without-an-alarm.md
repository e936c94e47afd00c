# Bug 26: a validator that was cut off took a false state without an alarm

**How it showed.** It was cut off from before a close until a lie was recorded. It then dropped its run, downloaded the false state, and said `ready` and `agrees`.

**The cause.** Once an epoch is recorded, no head named its inbox, so the run could not be finished.

**The fix.** Each head names the start and the inbox of the recorded epoch. A run that began from that start is finished beside the other work, only to compare its end with the ledger's.
It pauses while a game is open whose history is not ready, so that it takes no core from a defence.

**The test.** `TestSaysSoWhenAFalseStateWasRecordedWhileItWasCutOff`.

**What it cost.** A head is 76 bytes longer. After a cut there may be three runs in memory for a while, in place of two.

**What is left.** The replicas serve an epoch's messages only until the next one closes. A validator that returns later, and lacks some, logs that it cannot check the epoch.
One that is started after the record takes the recorded state, as one with an empty disk must.

**The attack on the fix.** On real processes, a validator that was paused until a lie was confirmed raised the alarm when it woke. The liar never supplied his state, so the case after a record was run only in the test. The two cases above are still open, and `TestSaysSoHoweverLateItReturnsAfterAFalseStateWasRecorded` is marked for them.
One that still has the epoch's start on its disk could check it, if the replicas served older messages as parts, and heads named older epochs. That has not been built.
For one with an empty disk nothing can be done, since the replicas keep no older state to begin from.
