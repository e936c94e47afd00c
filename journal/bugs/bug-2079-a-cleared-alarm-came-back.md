# Bug 2079: a cleared alarm came back, and daemons took only 1 KiB

**Found by** the tester who checked the record against each promise, with `promises.py`. The tester of the operator's tools found the last two parts.

## The file `false-claim`

**How it showed.** An operator deleted the file and restarted the watcher, as the runbook says. It raised the same alarm at once.

**The cause.** Only the audit knew of cleared alarms. If the recorded state was older than the lie, the start met that lie again.

**The fix.** A start that meets the cleared lie raises nothing. But no execution leads to a false end, so the watcher cannot know the ledger's state until that or a later one is recorded. It says so, is not ready, and starts again by itself after a record or a restore.
Going on from its own end would make it ready at once, with balances that the ledger will never pay. So `promises.py lie`, in which nobody records the false state, still waits in vain for it to be ready.

**The test.** `TestAClearedAlarmStaysClearThoughTheFalseStateIsNotRecorded`.

## The size of a request

Watchers, providers and validators each had a limit of 1 KiB, where the API promises 96. They now use the port's own. The port already read that much, so the cost is only in parsing it.

**The tests.** `TestTakesAsLongARequestAsAReplica`, in both packages.

## `LinkJammed` with no flood

With three replicas paused, the other two lost most of their probes, and paged for a flood. The alert now leaves out a replica whose probes reach every peer that it is connected to, while the whole ledger is stalled. A flood that cuts every replica off is then paged only as a stall.
`deploy/alerts_test.yml` has the case. It was not replayed under Prometheus.
