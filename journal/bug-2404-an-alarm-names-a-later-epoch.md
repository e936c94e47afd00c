# Bug 2404: now and then an alarm names a later epoch than the first

Open. CI found it: `TestALieThatWinsDuringAPauseRaisesTheAlarmWhateverFollowsIt` once got an alarm for epoch 3, and not 1. That outcome is marked.

The cause is not traced. We guessed at a map's order, but `compareHistories` already sorts the epochs, so we took that change back.
