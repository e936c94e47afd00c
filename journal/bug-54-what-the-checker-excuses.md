# Bug 54: the checker excuses too much (open)

**How it showed.** By reading. It was said to excuse a leader on a slow disk or link.

**A slow disk is no longer such a case.** A fault on the leader is excused for one failover and a block, however long it lasts. `TestALeaderThatKeepsTheLeadOnASlowDiskIsExcusedOnlyForAFailover` finds 10 s of 150 excused, with no change to the checker.
Slow disks at three replicas are excused throughout, since no sound majority is left.

**A slow link is never excused as such.** No fault of a scenario slows a replica's link, so the drills do not test it either.

**What is open.** Each election is excused from 1.6 s before it until a block after, whether or not a fault explains it. With one every 3 s among five sound replicas, 598 s of 600 are excused, where 20 had no leader.
Slow leaders that kept handing over would be excused in the same way. Only a scenario's own limits, such as `elections`, would catch that.

**The test.** `TestElectionsThatNoFaultExplainsAreNotAllExcused` is marked as expected to fail. No fix was tried, since a stricter checker needs every drill played again.

**Only read, or not looked at.** Starvation is taken from whichever thread waited longest, which may be one that nothing needed. We did not look again at whether `starved` passes a clock that counts its pauses, or at `burst` and `mob`.
