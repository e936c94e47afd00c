# Bug 54: the checker excused too much

**How it showed.** By reading. It was said to excuse a leader on a slow disk or link.

**The cause.** Each election was excused from 1.6 s before it until a block after, whether or not a fault explained it. With one every 3 s among five sound replicas, 598 s of 600 were excused, where 20 had no leader.
A fault on the leader was excused for only one failover, but afresh each time that replica took the lead. So one slow disk could excuse most of a run.

**The fix** is in `internal/lab/drill/hindrance.go`.

- An election is *explained* if a fault was on the leader, or there was no sound majority, at most 8 s before it began. Those are excused as before.
- The first election that nothing explains is too, since a machine may stall once. Of the later ones, only the time in which no leader was seen is left out, which is what the promise says.
- A replica that leads again with the same fault is not excused again. That starts afresh if its own faults or the leader's change, or there is no sound majority, since it may then be the only one fit to stand.
- The report has `unexplained_elections`, and a scenario can limit it.

**A slow link is never excused.** No fault of a scenario slows a replica's link, so the drills do not test it either. The scripts in `tools/peerfaults` do.

**The tests.** `TestElectionsThatNoFaultExplainsAreNotAllExcused` has lost its mark. `TestAReplicaThatLeadsAgainWithTheSameFaultIsNotExcusedAgain` and `TestEveryElectionThatAFaultExplainsIsExcused` are new.
With the new rules `chaos`, `rot`, `smoke`, `starved`, `rekey` and `market` each passed once on five cores. Their 36 new terms had no unexplained election among them. The other drills were not played.

**What it cost.** Nothing in the system, which did not change.

**Only read, or not looked at.** An unexplained election does not fail a drill by itself, only the delay that it causes. Starvation is taken from whichever thread waited longest, which may be one that nothing needed.
`starved`, `burst` and `mob` are as they were, and other tests catch what they miss. A clock that counts its pauses fails three tests of package `round`, such as `TestTheClockCountsOnlyTimeInWhichASeatCouldBeHeard`. Fresh hosts have [bug 32's test](bug-32-cheaper-hosts-kept-every-user-out.md).

**The attack on the fix.** Someone else only read it, and found no time that it newly excuses. One gap remained: any change of the faults forgot who was deposed.
So a slow replica that kept taking the lead back was excused once more whenever another fault began or ended.

**That gap is closed** (`hindrances.changed`). `TestOnlyAFaultThatMayLeaveNoBetterLeaderExcusesASlowOneAgain` fails with the old rule, for a fault on a validator and for one on another follower.
We played `smoke`, `chaos`, `rekey`, `starved`, `market` and most of `upkeep` with a line printed whenever a deposed leader was refused its excuse. None was, so each had the verdict that the old rule gives.
The cores were crowded, and `chaos` failed with a `slow_move`, and `market` on its share of sales. In CI's other drills, and in the records of 18 other scenarios, no replica could lead again during one fault of its own.

**An unexplained election still does not fail a drill, on purpose.** No promise forbids an election, and a leader that is starved or jammed should hand over. Of 27 reports, two passing ones had one each: `smoke` and `chaos`, on shared cores.
So a limit of none would fail sound runs, and we could not show that a limit of one never would. A scenario can set either.
