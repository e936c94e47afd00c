# Every scenario, once

Each was played by `kestrel drill` on 8 to 14 cores, most of which other drills shared. None ran on the last commit. Those of the long suite are [there](long-suite-by-the-real-clock.md).

| commit | passed | failed |
|---|---|---|
| `b1a98e3a` | agree, weekday, holdout, siege, siege-at-last, worst, storm, dawdle, jam, wiped, hang, bank-run | crash ([bug 1600](bug-1600-crash-had-too-few-games.md)) |
| `f055818a` | ambush, flood, swamp, sybils, fast, lies, quiet, day | |
| `2b905420`, with the fix of 1600 | crash | cold |
| `fed55c72` | latecomers, relay, attrition, rotation, crowd, demo, overload, mob, burst, rush | stuffing ([bug 1602](bug-1602-stuffing-fills-too-few-blocks.md)); both controls, as they must |

**`cold`** recovered in 62 s, but its validator took 2,051 MiB of the 2,048 allowed. The collector's limit of 1,900 does not count the scout's mapping, so the default is now 1,750. The scenario has not been played since.

**`gateways`** failed [one run in three](cost-of-a-withdrawal.md).

**Not played on these commits:** alone, stakes, guard, exodus and exodus-small.
