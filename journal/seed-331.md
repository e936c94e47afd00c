# Seed 331, played again

That seed's second chain broke P59: a provider took 64 blocks to be ready, of 50 allowed. [Bug 900](bugs/bug-900-a-wait-for-each-missed-epoch.md) was fixed for it, but the seed was not replayed. `tools/outside/run 662 "" --half` plays that chain. We played it twice, on three cores.

Both times its last game drew the old faults. A provider was rolled back by nine epochs, while one replica was wiped, one restarted, and the leader lost packets and filled its disk.

| | beside builds, tests and two other chains | alone |
|---|---|---|
| commit | `c526babe` | `04cc509c` |
| cores busy in that game | 100% | 79% |
| the provider caught up from the recorded state in | 25 s, and again in 23 s after a call timed out | 0.7 s |
| it then waited for the pruned epochs for | 5.6 s | 11.6 s |
| it was ready after | **181 blocks** | 28 blocks |
| rules broken, of 180 | **7:** P4, P26, P42, P43, P59, P64 and P76 | 0 |

**The first run** broke P59 three times, but not by bug 900's wait. The providers said for minutes that they executed blocks too late to answer, and had said so before their faults. An epoch took one of them up to 18 s to check, against half a second in the run that found bug 900.
[The leader was starved too](late-blocks.md). All seven rules are of time. We traced P42 and P59, and not the other five one by one.

**The second run** was its control, and shows the fix: the wait comes once, and not for each epoch.
