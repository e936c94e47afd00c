# Failures that had been blamed on crowded cores

None of the first runs left a record. So each cause here is that of a failure which we made again.

| failure | what we saw | outcome |
|---|---|---|
| Seed 4's slow move | The same 4 ticks, with a director that lags. | [Bug 2561](bugs/bug-2561-a-late-director-censored-on.md), open. |
| `no_ticks` in seeds 1, 85 and 194 of the search | At `450eae02`, seed 85 failed once in eight runs. Two followers' tunnels had failed under faults that had ended, and a third follower was then stopped. Seeds 1 and 194 did not fail in eight runs each. | Seed 85 is [bug 670](bugs/bug-670-ticks-stop-beside-four-sound-replicas.md), whose code is gone. For the others that is a guess. |
| `no_ticks` in `flood`, and [the slow restore](a-slow-restore.md) | With a sweep every 400 ms, the hearing makes six blocks in a row with no tick. `flood` itself was not starved again. | [Bug 2563](a-slow-restore.md#bug-2563), open. |
| `flood-follows-leader.sh` showed no claim during its flood | On one core, the flood's sender took nearly all of it, since it has a real-time priority. In its first 47 s the validator ran for 1.4 s, and its threads waited for 34. There were 6 ticks in 117 s. | The script starved its own nodes. It now refuses to run on one core, and on two it had 38 ticks in 76 s. |
| `starved` waited 46 and 51 ticks | 52, with liars who saw their blocks late. | [Bug 1501](bugs/bug-1501-starved-counts-slow-liars.md), open. |
| `ambush-small` | It passed on two cores beside 16 busy loops. Beside 90, about a quarter of the blocks were ticks. Its load goes by seconds, and ended before the liars had their epochs. It also broke `deadline` by 6 s in 155, after 96 s were excused, since a drill measures only the leader's longest wait for a core. | Bugs 2562 and 2563. |
| Eight of [14 small drills](bugs/bug-1860-a-late-return-with-over-a-lane.md) broke `slow_move` | A wiped validator had 8 ticks to rebuild 2 billion steps. With three cores it took 17 s, and passed. With one, as those eight had, it took 36 s and broke the rule. Even with three it warned at its start that the budget was too short. | The verdict was right, and those drills were outside the promise. `TestAValidatorThatComesBackHasAllItsMovesInByTheNextTick` tests what they were for. |

## Not made again

| failure | what we tried |
|---|---|
| `far-seat gate` had blocks 5 s apart | On two quiet cores they came every 2.0 s, at `27640c9a` too. Beside 80 busy loops the leader handed over for late commits, the longest gap shown was 2.9 s, and 127 lies of 800 entered, against 347 in the first run. That is [bug 2562](late-blocks.md#bug-2562), but falls short of 5 s. |
| `dawdle` had gaps of 4 s between empty blocks | With 960 lies and flushes of 450 ms, on two quiet cores, no gap in 169 blocks passed 2,008 ms. We did not crowd the disk, which the first run shared with compilers. |
| About 15 tests by the real clock | Nobody had noted their names. Those of eight packages of ports and sockets passed on one core beside 30 busy loops, and those of five of clients beside 15. We did not try `cmd/kestrel`, `scenarios`, the wallet, the validator or the replica's own. [`TestFullLoad`](failures-under-load.md) had been traced before. |
| [A last lie missed its block](hearing-gates.md) | We played `worst`'s 199 liars and 3,184 lies with no spare tick, on three cores, with 2,000 accounts and a short trace. With windows of 130 and 300, the liar was asked within 10 ms of its block, and its claim was in the next. The cause is still not known, so the spare tick stays. |
