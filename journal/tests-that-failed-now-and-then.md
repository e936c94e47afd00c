# Tests that failed now and then

Each of these had failed once or a few times, and none had been traced. Runs were on eight cores that other jobs crowded, with data in memory.

## A health check that was reset beside a hung disk

`TestADiskThatHangsLeavesThePortOpen` makes 100 calls to every procedure in the schema, and to five pages, and then checks `/healthz` from the same host.

| procedures | calls | |
|---|---|---|
| 23, when it was written | 2,800 | |
| 32, at `fb3032d8` | 3,700 | |
| 39, today | 4,400 | more than the port's 4,096 places |

A build that logged each refusal failed 2 runs of 100, with one turn for strangers. Both times the check came while 4,096 places of 4,096 were taken, and was turned away for want of room.
In most runs a few calls had ended before the first one stuck on the disk, which left about eight places.

The port did what [its limits](../docs/api/limits.md) say. It cannot know what a newcomer will ask, and it has no reason to prefer a host's 4,097th connection to its others. So the test had outgrown what is promised. It now has two cases:

- The callers' own host checks, beside as many calls as fit in 4,000 places. That number comes from the schema, so a new procedure cannot bring this back.
- Another host checks, beside all 4,400. Nothing had tested that.

Both fail if a stuck turn is not taken back.

**Seen on the way.** The first check from the callers' own host waits for about 5 s, while each of six procedures gathers the stuck calls that shut it. We infer that a crowd which fills the queue in that time can have a check from any host turned away, unless it is exempt, as the runbook advises for Prometheus.

**A wrong start.** The first 96 runs all passed. Printing how many places the check found taken showed the cause long before a failure did.
