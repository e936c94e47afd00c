# Every scenario, once

Each was played by `kestrel drill` on 8 to 14 cores, most of which other drills shared. None ran on the last commit. Those of the long suite are [there](long-suite-by-the-real-clock.md).

| commit | passed | failed |
|---|---|---|
| `b1a98e3a` | agree, weekday, holdout, siege, siege-at-last, worst, storm, dawdle, jam, wiped, hang, bank-run | crash ([bug 1600](bugs/bug-1600-crash-had-too-few-games.md)) |
| `f055818a` | ambush, flood, swamp, sybils, fast, lies, quiet, day | |
| `2b905420`, with the fix of 1600 | crash | cold |
| `fed55c72` | latecomers, relay, attrition, rotation, crowd, demo, overload, mob, burst, rush | stuffing ([bug 1602](bugs/bug-1602-stuffing-fills-too-few-blocks.md)); both controls, as they must |

**`cold`** recovered in 62 s, but its validator took 2,051 MiB of the 2,048 allowed. The collector's limit of 1,900 does not count the scout's mapping, so the default is now 1,750. The scenario has not been played since.

**`gateways`** failed [one run in three](cost-of-a-withdrawal.md).

**Not played on these commits:** alone, stakes, guard, exodus and exodus-small.

## Under edition 4

These 41 were played once at `e527ebdc`, two at a time on 8 cores. A third shared them for part of `ambush`, and the outside check four of them at its end.

- **Passed:** agree-small, ambush, ambush-small, amend, amend-fees, amend-market, amend-scratch, attrition, bisection, chaos, crush, demo, demo-continuous, gateways, hoard, holdout, illegal, latecomers, lies, market, medley, ports, quiet, references, rekey, relay, roll, rot, rotation, smoke, stakes, starved, starved-three, streamed, tagged, throng and undercut.
- **Failed:** upkeep ([bug 2582](bugs/bug-2582-upkeep-misses-its-growth.md)) and exodus-small ([bug 2583](bugs/bug-2583-a-small-exodus-was-saved-late.md)); and both controls, as they must.

`holdout` had a p99 of 663.2 s. In `ambush` the longest wait was 1,022 s, or 509 blocks, and the best lie reached 190 ticks.

**Not played on that commit:** agree, alone, bank-run, burst, cold, crash, crowd, dawdle, day, exodus, fast, flood, guard, hang, jam, mob, overload, rush, siege, siege-at-last, storm, storm-steady, stuffing, stuffing-steady, swamp, sybils, weekday, wiped, worst and worst-steady.

At `ca1cb702`, burst, stuffing and stuffing-steady passed, and exodus-small failed again. stuffing had 12 full blocks, and its steady twin 2.

## At `48aea849`

I played six at once on 16 cores, which was a mistake. Each drill keeps the last 8 for its validator, so all their replicas shared the other 8. In the failures, the leader waited for a core for 27 to 70% of the run ([bugs 2562](late-blocks.md) and [2563](a-slow-restore.md)).

- **Passed:** agree, alone, cold, crash, crowd, day, flood, hang, siege, siege-at-last, swamp, weekday and wiped.
- **Failed, and passed when played again with less sharing:** dawdle (701 blocks at first), fast, jam, overload (whose load had run out of files, and which broke its deadline), rush and sybils.
- **Failed twice:** worst and storm. At first they missed many limits, with waits of 619 and 905 blocks, and 29 and 28 full ones. Then, four at once on 19 cores, each missed only its longest gap between blocks: 3,569 ms against 3,000, and 3,779 against 3,500. The leader still waited for a core for over a quarter of the run.
- **Failed, and not played again:** bank-run, mob, storm-steady and worst-steady.

A regression is not ruled out for those six. exodus and guard have no result.

## At `fb3032d8`, each on cores of its own

The three that had failed on crowded cores were played once more, on 14 cores each, with their files unchanged. Builds and tests ran on the machine's other cores, and shared its disk.

| scenario | outcome | longest wait, blocks | best lie, of 300 ticks | longest gap, ms | p99 to be saved, ms |
|---|---|---|---|---|---|
| `bank-run` | passed | 313 | 90 | 2,043 | 2,030 |
| `worst-steady` | passed | 536 | 211 | 2,048 | 1,983 |
| `storm-steady` | **failed** its longest gap, whose limit is 3,500 | 537 | 211 | 5,094 | 2,447 |

`storm-steady` kept every promise and every other limit. Only four of its 602 gaps were over 2.3 s, and all lay within 11 s, from block 370 to 375.
At the first, four replicas logged within 54 ms of each other that a sync of their log had not returned, and all four had their answer 0.6 s later. Two more such lines followed.
So the one disk under all five stalled, while other work was writing gigabytes of build cache to it. Cores of its own are not enough: a timed drill needs a quiet disk too.

## Under edition 5

These were played once each on a 32-core Xeon, with their files unchanged. The long ones shared six cores, three or four at a time, so their leaders waited for a core for 5 to 20% of the run. That made none fail. The short ones had six cores to themselves, but for those of `bfa26c25`'s shared row, most of which ran beside `ambush`.

| commit | cores | passed | failed |
|---|---|---|---|
| `ab1bbb85` | 12 of its own | sustained-holdout | |
| `ab1bbb85` | shared | fast, flood-continuous, quiet | ambush and weekday, [which executed too few steps](what-the-kernel-did-to-the-load.md) |
| `ab1bbb85` | own | agree-small, broken-seats-small, power-cut, power-cut-small, twins, twins-dispute, votes-small | at-once, [beside its slow seat](the-slowest-payouts.md) |
| `995c15aa` | shared | agree, crash-continuous, lies | |
| `995c15aa` | own | assets-small, sustained-small | |
| `89bc653e` | shared | holdout, weekday, wiped | |
| `89bc653e` | own | amend-holdout, at-once, guard-slows | |
| `54fe1675` | shared | outvote | |
| `54fe1675` | own; four for `broken-seats` | amend-history, broken-seats, cuts-in-turn, restarts-in-turn, swaps | |
| `bfa26c25` | own | amend-fees, amend-kernel, amend-market, amend-scratch, demo-continuous, hoard, hostile-apps, illegal, market, medley, references, rekey, streamed, tagged, undercut | |
| `bfa26c25` | shared | ambush, attrition, bisection, crush, demo, latecomers, ports-continuous, relay, roll, rotation, throng | ambush-control and control, as they must |
| `bfa26c25` | 6 to 12 of their own | assets, burst, chaos, crowd, gateways, leader-killed, leader-silent, rot, starved, stuffing-continuous | exodus-small and starved-three |

`exodus-small` saved with a p99 of 20.5 s on 8 cores, and not 5, [as it has before](bugs/bug-2583-a-small-exodus-was-saved-late.md). In `starved-three` the longest gap between ticks was 844 ms, under the floor of 900 that shows the fault to bite. Both kept every promise, and neither was changed or played again.
The three that failed at `ab1bbb85` were played again only after their causes were mended. The rules last changed at `03e06a9f`, which is between the second commit and the third. `bfa26c25` has the last change to the program.
CI plays ambush-small, amend, applications, bisection-continuous, debts, outvote-small, ports, smoke and smoke-continuous, most of them by ticks.

**Not played, for lack of cores and time:** 29 of the 106. Five have the default chain or its like: exodus, guard, outvote-control, sustained and sustained-wipe, of which the last has never been played.
The others are hourly: alone, bank-run, cold, crash, dawdle, day, flood, hang, jam, mob, overload, rush, siege, siege-at-last, stakes, storm, storm-steady, stuffing, stuffing-steady, swamp, sybils, upkeep, worst and worst-steady.
