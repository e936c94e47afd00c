# Bug 2200: a leader that nobody heard never handed over

**Found by** the tester of [bug 2051's](bug-2051-void-rounds-stop-payouts.md) fix, with `unheard-leader-stays.sh`. No release had it.

**How it showed.** The leader lost probes, and then its links were jammed. It led for as long as that lasted, and made no tick.

**Cause.** Missing reports counted against the open call, so the leader's own void round was enough to give it up. Each new call restarted the four seconds after which an unheard leader hands over.

**Fix.** A call is given up only if a majority has lately reported on it.

The tester then stopped every tick again, with `late-third-report.sh`: two void replicas, and a sound one whose reports took over a block. It was counted against each call because it had not answered yet. A replica that is heard, and has not said that it is void, now keeps the call open.

**Cost.** None.

**Tests.** `TestALeaderWhoseRoundsAreVoidAndWhomNobodyAnswersHandsOver` and `TestACallWaitsForASoundReplicaThatHasYetToHearIt`.
