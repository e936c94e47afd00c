# Bug 2601: followers that are cut off in turn stop the clock

**Fixed in edition 5** by [recalls](../recalls.md). The rest tells how it stands in older editions.

**Found by** the tester of the core, with `one-at-a-time-stops-the-clock.py cut`.

**How it showed.** Every 2 s the next follower lost all its packets for 0.5 s. Of 63 blocks 6 were ticks, and 3 in our run. A withdrawal missed its bound.

**A wrong guess** was that the cause is how a replica adds up its peers' losses, though they never overlapped. That does void the leader's rounds.
But each follower loses its probes to *all* its peers for 0.5 s in every 8. That is a twelfth of the 6 s that it remembers, and it then backs off for about 2 s more. So its own rounds are nearly always void.
Whenever three peers count as lost for cuts of their own, those three count no round. Judging each moment apart would give back one replica of the three that a tick needs.

**Cause.** So this is [bug 75](bug-75-lossy-bursts-stop-every-tick.md): bursts at three replicas, which need not come together.

**Why it stays.** A cut harms a seat after it has ended. TCP backs off, a seat gives up a connection that is silent for a second, and a call that fails can take 5 s to be repeated.
The seat's three sound paths may be to the three that were cut last, and no replica can tell a seat that is recovering from one that nobody plays.
[Forgetting a burst with its round](bug-144-the-doubt-ended-with-its-round.md) gave ticks without the seat, and so did bug 75's clock that forgave small losses.

**Left to try.** We have not shown that a cut of just 0.5 s can keep a seat out for all of 6 s. The doubt might last in proportion to the burst. That needs a bound on TCP's recovery from bursts that are aimed at its retransmissions, and we have none.

**Test.** `TestReplicasThatAreCutOffInTurnLeaveAMajorityOfRounds`. `TestWithoutRecallsOnlyTwoFollowersMayBeCutOffInTurn` shows that two followers in turn leave three sound replicas.
