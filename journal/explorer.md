# An explorer inside a process with deadlines

**Problem.** The page is served by replicas and validators, to strangers, and a game can have 200,000
nodes. It must not cost a block or a move.

**Where the game comes from.**

| option | why not |
|---|---|
| read the node's own graph | takes the lock that blocks are applied under; a finished game is gone, and so are its witnesses |
| send the graph to the browser | tens of megabytes for each viewer |
| **replay the blocks into a mirror, through the public client** | chosen: one code for replica, validator and terminal, live or finished |

The price is a second copy of the graph while someone looks. For 3,185 claims and 147,386 nodes a
validator grew from 40 to 104 MB. The replay took 0.4 s in `kestrel game`, and 2.4 s in a node, where
the explorer rests three times as long as it works. The page is sent 81 KB, compressed, and has 194 elements.

**Where a lie is.** Our first idea was to place each claim where it leaves the leading one. But a liar
who claims first leads, and the truth would be drawn as the lie. So a mark is a place where rivals have
got to, a proof or a due node, which needs no side to be taken.

**Found by looking.** Real epochs fill little of their trace, and 3,184 lies all fell in one column. The
tree now opens at the depth where the paths first part.

**Under load.** All on a shared machine, at a load average of 65 to 170 on 32 cores, so the times are
poor evidence. 200 clients asking, a second apart, for the overview, the game and a random close-up cost a
validator half a core, HTTP included; with no pause at all, 0.43 of one.

`scenarios/stuffing.toml` was run twice, with 100 such clients on the validator and 100 on a replica.
The first run **failed** its limit of 1,500 ms on `save_p99_ms`, with 1,595. The explorer was describing
the game afresh every half second, changed or not; it now does so once a block. The second run passed,
with 1,429. That difference is within this machine's noise, so it does not show that the change was the
cure. In both, every withdrawal was paid, and the best lie reached 10 and 5 of 100 ticks. Close-ups were
what gave way: up to 3% were refused after four seconds, and the page does without them.

**Later, less of it.** Each mirror had a goroutine that followed the chain, with a context, a timer, a lock and two layers of cache. Now the request that looks takes the mirror a slice further, as a job of the one
worker. A cache of close-ups went too: a stranger passes it by asking for another, and the desks bound that work anyway. With 100 clients on a replica through a game of 209,743 nodes, all 9,972 requests were answered,
and the slowest in a hundred took 0.7 s for the game and 2.3 s for a close-up.

## Trying it as a new operator

Some twenty mistakes in the settings, and the runbook's recoveries, were tried by hand. Two results mattered.

- A replica whose `peers` listed only itself **elected itself and became leader of a ledger of its own**.
  Nothing else said how many replicas there are. The count could go in the genesis or in the certificate;
  the certificate already fixes the set, and the genesis would tie the chain's id to a deployment.
- A validator whose key had no seat called itself ready, and said nothing until its first claim was
  refused, up to an hour later. It now warns at start, and has a metric and an alert.
