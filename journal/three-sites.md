# What only separate machines can answer

On one machine the nodes share one kernel and its processors, and delay and loss come from our own program between network namespaces. Two questions are left by that.

1. **Does each honest move land by its second tick with five replicas in three sites and 200 seats?** `tools/peerfaults/far-seat` says yes on one machine, where the liars are near and nothing competes with the kernel's queues.
2. **How long do 200 real validators in three sites take to agree?** The drills use stand-ins that share one execution, since 200 validators with 3 million accounts each do not fit beside the ledger. The slowest of 200 sets the wait.

## What we ran

Both were run at `e91ecc54`, on trial chains with the reference constants. The replicas had 8 cores each, and stood two, two and one to a site. Round trips between sites were 100 ms, with 0.1% loss each way and packets of 1,500 bytes.

**Agreement.** 25 machines of 4 cores held 8 validators each. All 200 were ready within 10 s of their start, with a state of 3 million accounts. `kestrel load --for 300s --per-s 12 --steps-per-s 1150000 --zipf 1.1` ran in the smallest site, and `kestrel check` found no violation.
All 76 epochs were confirmed in the block after their close, and paid in the next. The wait from the request had a median of 6.2 s, a p99 of 8.2 s and a maximum of 8.3 s. The median machine used 19% of its cores.
We had expected the slowest of 200 to cost a block now and then. It never did, so the wait is set by the blocks alone: one to save, up to one to close, one to confirm and one to pay. The run was too short for a record of the state.

**The second tick.** The honest validator had 8 cores and 100 Mbit/s. One machine in another site played 199 seats and 3,184 lies, on an hourly chain with 200 accounts. `internal/lab/ticks` counted the ticks of each move.

| fault | honest moves | in by the first tick |
|---|---|---|
| two replicas killed before the game, one of them the validator's only near one | 12,864 | all |
| four paths cut, the leader's among them; the liars send copies | 12,864 | all |

The largest block that we saw held 1.8 MB of honest moves, since the trace was short and its proofs small. So this does not time a full lane of 8 MiB.
