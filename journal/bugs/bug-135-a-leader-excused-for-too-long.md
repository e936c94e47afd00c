# Bug 135: a slow leader stayed after the others' links had recovered

**How it showed.** In simulation every link took 0.48 s each way for two minutes, and then only the leader's did. It kept the lead, and made 50 ticks in the time of 60 blocks.
Four sound replicas could have been on schedule within 15 s.

**The cause.** [A leader is excused](bug-29-a-leader-that-cannot-commit.md) by the records of those that were slow before it. Only leading told how good a follower's links were, so the records lasted 21 minutes.
Shorter records would make equally slow replicas hold elections all the time.

**The fix** is [trial.go](../../internal/replica/consensus/handover/trial.go). Followers time their links to each other with trials, which travel as entries do and are not stored.

- Every 4.8 s a follower that has a record sends a series of trials. Each is four times as large as the last, up to the size of the recent entries, and the series ends at the first that is slow.
- If a majority answers the last in time, and an entry with its storing and applying would be clearly quicker than the record, the follower drops the record.
- The leader has been adding up its lateness as if there were no records. So it gives way at its next overdue entry.
- A path may let trials pass and hold back entries. So each record that is dropped, with no prompt leader since, makes the next wait four times as long, up to 20 minutes.

All this only chooses when to hold an election, which the model in `proofs/gate.pml` allows at any time.

**The tests.** `TestALeaderGivesWayOnceTheOthersLinksHaveRecovered` is the reproduction. [trial_test.go](../../internal/replica/consensus/trial_test.go) allows no late block after 15 s, on links that are far and on links that are thin, and has trials that mislead.

**What it cost.** Two kinds of message between replicas. While every link is too thin for the blocks, the trials of all followers together took about a third of one link in simulation.

**What failed.** With a series every 3.2 s, they took over half of one.

**Where it is weakest.** After trials have misled, a real recovery is noticed only when that wait ends. A follower whose recent entries are small tries only small ones.

**The attack on the fix.** It held on real processes. In `tools/peerfaults/excused-leader`, another replica led within 15 s of the others' recovery, and kept the lead. Before the fix the slow one still led after 35 s.
Trials, answers and requests to keep the log, with wild values, were thrown into 60 simulated storms and broke nothing. Nor did 60,000 fuzzed messages.

Links whose delay swings, all together, from block to block still send the lead round, and the fixes of this bug and of bug 177 together made that more frequent. In a simulation of 640 blocks:

| Delay each way | Elections before | After | Ticks before | After |
|---|---|---|---|---|
| 0 to 0.32 s | 5 | 5 | 633 | 634 |
| 0.16 to 0.32 s | 19 | 18 | 619 | 620 |
| 0.24 to 0.32 s | 32 | 35 | 605 | 602 |
| 0.24 to 0.48 s | 10 | 25 | 581 | 565 |
| 0.08 to 0.56 s | 35 | 53 | 562 | 549 |

A quick spell looks like a recovery. Such links are far beyond the runbook's rule that the election timeout be five round trips, so this was left as a cost.
