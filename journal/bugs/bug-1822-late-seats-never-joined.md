# Bug 1822: seats that were to join or leave after the load never did

**Found by reading,** and never seen to fail. With a `join_s` or `leave_s` later than the last payout, the run would end and pass without those moves. A fault at the same time was waited for.

**Cause.** The attacker sends those moves, and the end of a continuous run does not wait for it.

**Fix.** The drill's timetable lasts until five blocks after the last of them.

**Test.** `TestMixturesOnASimulatedCluster`.
