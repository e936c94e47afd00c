# Bug 135: a slow leader stays after the others' links have recovered

**This bug is open.**

**How it showed.** In simulation every link took 0.48 s each way for two minutes, and then only the leader's did. It kept the lead, and made 50 ticks in the time of 60 blocks.
Four sound replicas could have been on schedule within 15 s.

**The cause.** [A leader is excused](bug-29-a-leader-that-cannot-commit.md) by the records of those that were slow before it. Only a trial tells how good a follower's links are, so the records last 21 minutes.

**Why it is not fixed.** Shorter records would make equally slow replicas hold elections all the time. The followers must time their links to each other, with messages as large as entries, and drop their records when those are quick. That is a new protocol, and was not tried.

**The test.** `TestALeaderGivesWayOnceTheOthersLinksHaveRecovered` is marked as expected to fail.
