# Late blocks (P42)

Many runs of [the outside check](outside-checks.md) had blocks that were late by a whole block. They were blamed on the cores, and nobody had measured the leader. A lock, a timer or a disk would have looked the same.

**The leader's threads.** We read each one's times from the kernel ten times a second, during [the first replay of seed 331](seed-331.md). More and more of our other work joined it on its three cores. These are medians, in seconds for each second.

| blocks | late | the leader ran | its threads waited for a core |
|---|---|---|---|
| 414 in the first 230 s | 0 | 0.29 | 1.2 |
| 871 later ones that were on time | 0 | 0.14 | 3.0 |
| the late ones | 64 | 0.10 | 4.0 |

In every late gap, some thread of the leader waited for a core for two thirds of it or more. In most, no sample found a thread waiting for a disk.
Alone on those cores, the same chain had no late block in 1,105, and its longest gap was 0.66 s.

**Busy cores, with and without priority.** Five replicas ran for 25 s at a time, with blocks of 400 ms and no users, beside busy loops on three cores.

| busy loops | replicas' priority | blocks | longest gap |
|---|---|---|---|
| 0 | equal | 62 | 0.40 s |
| 150 | equal | 61 | 0.70 s |
| 300 | equal | 50 | 0.74 s, of the 13 that its slow answers let us see |
| 150, and 300 | nice -20 | 62, and 63 | 0.40 s, and 0.41 s |

**Cause.** The replicas wait for a core. It is their share that matters, and not how busy the machine is. The old runs' records are lost, so this is shown only for ours.

**What was changed.** P42 leaves out time in which the leader is starved, but the check still excuses none. It now prints, with each late block, how long the leader waited. A replica needs cores of its own, and the systemd units give it no priority.

## Bug 2562

It has since become [a stated requirement](shared-cores.md). What follows is how it stood before.

This is open, since P42 as it was frozen has no such exception. A block is cut by the leader, after a majority has stored the one before. No rule can make processes do that while they do not run.
A leader that is late by itself already hands over. `TestBlocksKeepTheirScheduleWhileTheReplicasWaitForCores` is marked: all five simulated replicas run for 10 ms in each 710, and blocks of 400 ms come seconds apart.

## Seed 30917

The whole outside check at `e9dfbc53` broke P42 once: block 853 of the chain `amended`, of 785 that were tested there. Its leader had waited 0.77 s for a core. A drill and some compiling shared four of the 13 cores at the run's start. The other 15 chains and the four episodes passed, and both controls lost.
The run before it, seed 20270109 at `f82f12c9`, had failed two chains by [bug 2401](bugs/bug-2401-one-outage-counted-twice.md).
