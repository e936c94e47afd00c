# What only separate machines can answer

On one machine the nodes share one kernel and its processors, and delay and loss come from our own program between network namespaces. Two questions are left by that.

1. **Does each honest move land by its second tick with five replicas in three sites and 200 seats?** `tools/peerfaults/far-seat` says yes on one machine, where the liars are near and nothing competes with the kernel's queues.
2. **How long do 200 real validators in three sites take to agree?** The drills use stand-ins that share one execution, since 200 validators with 3 million accounts each do not fit beside the ledger. The slowest of 200 sets the wait.
