# Bug 2204: after an outage of a majority, nothing is paid while the beacons are down

Open. The tester of the operator's fixes found it, with `outage-without-beacons.sh`. With no beacon answering, withdrawals were paid until three replicas restarted together. `3fddd8af` pays none in either case.

**Cause.** The fix of bug 2013 confirms nothing early for a window of ticks after such an outage, and there are no ticks. So it undoes the fix of bug 2051 until a beacon is back.

Counting blocks would be unsafe, since an owner's new key may be kept out for just as long. The tester proposes to let the owners of all awake seats end the wait. That was not built.
`TestAgreementsResumeAfterAnOutageThoughNoBlockIsATick` shows it.
