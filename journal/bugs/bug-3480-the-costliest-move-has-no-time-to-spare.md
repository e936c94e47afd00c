# Bug 3480, the rest: with a full guard, the costliest move has no time to spare

**Found by** a model's reading of [what its fix left](../scattered-stores.md#what-is-left). Against an application that anyone can deploy, the split of a stretch took 6.8 ms of processor, where the round's clock allows 7.8 on 8 cores. A full guard had not been measured.

**What we tried.** The same benchmark with a full guard, on two cores of a machine whose other cores were overloaded:

    go test ./internal/vm/history -run '^$' -bench 'LastRounds/.*-undone' -benchtime 1x -kernel.bits 32 -kernel.guard

| application | the split of a stretch, of 7.8 ms | the proof, of 14.9 ms |
|---|---|---|
| `stores-and-loads-undone` | 7.66, and 10.09 in a second run | 7.05, and 9.40 |
| `scattered-stores-undone` | 7.78 | 6.18 |
| `longest-log-undone` | 8.19 | 6.07 |

Only these three were run. Two of the four runs were over the allowance. By arithmetic, 3,184 lies at 10.09 ms keep 8 cores busy for 0.9 s longer than the clock stands, out of a margin of 78 ticks.

**No test is marked.** The same work took 7.66 ms and 10.09, so whether it is over depends on the machine and its neighbours, and a marked test must show its bug every time.
No late move was seen either, since no drill was played: a drill cannot begin with a full heap. What liars gain from wave after wave is still not worked out.

**The fix to try** is closer checkpoints, for more memory.
