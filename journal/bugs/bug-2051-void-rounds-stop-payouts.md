# Bug 2051: with both beacons down, nothing is paid

**Found by** the tester who checked the record, with `beacons-down-stop-payouts.py`.

**How it showed.** Every seat signed, and yet a confirmed epoch's page went unpaid, and the next epoch got no claim, until a beacon came back.

**Cause.** Seats are asked only for what the leader's call lists, and the leader made a new call only once a round had closed. Void rounds never close. So one mechanism served both to permit ticks and to move the work list on.

**Fix.** A replica's report says when it has had to hold a round again. If that leaves the open call with no majority, the leader calls the newest block instead. Nothing is closed, so no tick follows.

- It waits until its queue fits a lane. Each call admits another claim from every seat, so the queue would otherwise have no bound.
- A round that a new call cuts short does not count towards the two rounds for which a replica waits after turning a caller away.

| option | verdict |
|---|---|
| Call again after a fixed time | Liars can make a sound round take any time up to their debt. Each new call would start it afresh, and they could stop all ticks. |
| Let the leader go by its own void rounds | It needs no new message. But a leader whose link alone is bad would cut short the others' sound rounds, and one whose link alone is good would never call. |
| Have each replica say it | Chosen. An older replica skips the new section, and is taken to be merely slow. |

`proofs/worklist.pml` now lets the leader give up any call at any time. It holds, and fails if that is taken for a close.

**Cost.** Six bytes in a report, while rounds are void.

**Tests.** `TestWhileEveryRoundIsVoidPagesArePaidAndNoBlockIsATick`, `TestACallIsGivenUpOnlyIfNoMajorityCanCloseIt` and `TestNewCallsDoNotShortenTheWaitForASeatThatWasTurnedAway`.
