# Bug 2002: a lie won, and the returning validator raised no alarm

What is left open below was taken up in [who vouches](../who-vouches.md).

**Found by** the tester of the validator, with `missed-alarm.sh`.

**How it showed.** The validator was paused beyond its budgets, with epochs pending. A thief won the first, and claimed the true end for the next, which overwrites the false payout. The validator came back ready, with no alarm.

**The causes.** It let go of an end that it had never compared with the ledger's, and still counted all later states as checked. It did so if the end differed before the epoch's annal had come, and if a record had passed the epoch.

**The fix.** Each state that it computes is marked until it has been compared. If a marked one is dropped or passed by a record, or a later one is written to the disk, all later states take that epoch on trust. The usual check then goes over it.
Keeping the differing state until its annal came was not chosen, since the next epoch's run could begin from it.

Three of the tester's leads were followed too.

| lead | outcome |
|---|---|
| A validator that hears the heads, but whose moves are kept out. | It meets the same head, which confirms two epochs at once. It was not played apart. |
| A false history with the true end wins, and burns the bond. | It raised no alarm. Heads now [name the claims](../what-a-head-states.md) that have won by their windows, and the validator compares those with its own. Such an alarm neither stops the check nor hides a false end, which takes its place. |
| A check began again whenever more epochs were missed. | It did, so on a long chain none might end. It now goes on, and the next begins where it ended. |

**A false history with the true end** was at first seen only by a process that had computed the true one. Two more nodes see it now.

- **A restarted validator.** Its note of each claim names the history, and it compares that with the heads. If it has lost its seat, the replicas' rulings name the winner.
- **A watcher.** We had thought that it could not, since it has one core and a history takes eight. But those eight are for a deadline. An hour's 2^32 steps take about 400 core-seconds by the figures of `kestrel params`, so a watcher now hashes each confirmed epoch afterwards.
  That reads and executes each epoch a second time, and holds one history in memory. Its checkpoint waits for that, so a restart skips nothing.

`TestARestartedValidatorReportsTheFalseHistoryThatBurntItsBond` failed before. `TestAWatcherReportsAFalseHistoryThatWinsWithTheTrueEnd` now plays a whole watcher. On real processes neither node raised the alarm before, and both do now.

**What the hashing costs.** A watcher of `3fddd8af` and a new one followed one ledger together, with 100,000 accounts, on three busy cores. Each run had six calls with an allowance of 30 million steps.

| run | core-seconds, old | new | peak MiB, old | new |
|---|---|---|---|---|
| 1 | 2.3 | 7.2 | 317 | 568 |
| 2 | 2.0 | 5.9 | 321 | 470 |
| 3 | 2.0 | 6.1 | 323 | 577 |

That is three times the work, or 22 to 27 ns more for each step allowed. It includes all other changes since that release. A full epoch was not timed.

**What is left.** A validator that never executed an epoch while it was pending compares only its end. It had no bond there, and no user's money moves. Annals hold no spans, and their hashes are frozen, so it has no winner to compare with for most missed epochs.
`TestAValidatorReportsAFalseHistoryOfAnEpochThatItMissed` shows that, and is marked.
We built a fix for the 32 winners that heads name: such an epoch was left to the check, which hashed it on one core. That raised the alarm, but was dropped for two reasons.
The alarm came back after an operator had cleared it, since a restart replays the epoch, and no claim's note remembers the report. A new file could mend that.
And a full history can take 896 MiB beside the [3,143 of the pending ones](bug-2064-what-grew-without-a-bound.md), so a report that every watcher makes could cost a validator of 4 GiB its games.
A restart still begins a check again. And a validator that [comes back late](bug-2425-a-late-validator-missed-its-burnt-bond.md) needs a replica that remembers the ruling.

**The cost.** After a pause across a record, the validator executes the epochs since its last compared state once more, on one core. A check that outlives a record holds one more state.

**The tests.** All four cases of `TestALieThatWinsDuringAPauseRaisesTheAlarmWhateverFollowsIt` failed before, as did `TestACheckGoesOnFromWhereItWasThoughMoreEpochsAreMissed`. The script exits 0, also with `RECORD=1`.
The first version of the fix failed that test: a false history of a later epoch raised the alarm first, and so hid the theft.
