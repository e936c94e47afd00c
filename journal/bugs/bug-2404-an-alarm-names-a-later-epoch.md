# Bug 2404: now and then an alarm named a later epoch than the first

**Found by** CI: `TestALieThatWinsDuringAPauseRaisesTheAlarmWhateverFollowsIt` once got an alarm for epoch 3, and not 1. With `-cpu 8` on busy cores, 2 of 52 runs named a later epoch.

**Cause.** A validator that comes back [asks about all its overdue claims at once](bug-2425-a-late-validator-missed-its-burnt-bond.md), and fetches annals meanwhile. Whichever answer came first raised the alarm, and kept out the others.
A restore to just before the named epoch would have cleared the alarm, and left the earlier lies.

**Fix.** One rule ranks the evidence, for heads and for both kinds of ruling: a false end, and then the oldest false history. An older one takes over the alarm when it is found.
The first evidence stays beside it, in case the later word is a thief's.

**Not chosen.** Waiting for the older answers. One that no replica remembers would hold the alarm back for four minutes.

**Cost.** The alarm can name a later epoch until the older answer comes, and the log has a line for each.

**Wrong guess.** A map's order. `compareHistories` already sorts the epochs.

**Test.** `TestTheAlarmNamesTheFirstFalseHistoryWhicheverIsFoundFirst` failed before, in all three ways.
