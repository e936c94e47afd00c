# The long suite, and what the links cost, after references and the new hearing

`.ci/long` was played in two parts, on 16 and on 6 cores, at commits from before the last fixes.

| job | what failed | |
|---|---|---|
| `long ./cmd/kestrel` | The example exchange's test repeated an equal withdrawal, and got exit 3. | It now passes `--anew`. |
| `longer-retention-and-outage.sh` | A payment was told "pruned". | [Bug 700](bugs/bug-700-pruned-just-after-an-outage.md), fixed. |
| `thin-link` | A wiped replica never came back. | [Bug 701](bugs/bug-701-the-links-fill-a-thin-link.md), open. |
| `.ci/race` | The detector itself crashed in `internal/replica`. | See below. |

**The detector's crash.** In Go 1.26 `runtime.(*timer).unlockAndRun` uses one context of the detector for all the timers of a synctest bubble, and a channel's timer can run on any thread. The crash was in that call.
`.ci/race --apart` therefore gives each test one thread. The long form of `.ci/race` does not yet, since its tests on a real clock need more, and so it can crash again.
A process for each test also cut the replica's quick tests under the detector from over ten minutes on six cores to 6 min 17 s on four.

**Processor time.** `smoke`, which has blocks of 100 ms, was played three times each, by turns, on 32 cores, with `hearing` off.

| | processor seconds | longest wait, blocks |
|---|---|---|
| `1bacc1fe` | 168, 166, 141 | 136, 140, 132 |
| `450eae02` | 176, 155, 157 | 134, 134, 137 |

The host took 79 to 179 s from the first three of those six runs, and `1bacc1fe`'s second broke `slow_move`. The quiet runs suggest a tenth more processor time, which is within the range of the others.

**The search** broke `no_ticks` in 3 seeds of 200 (1, 85 and 194), and no other rule. That is how [bug 670](bugs/bug-670-ticks-stop-beside-four-sound-replicas.md) shows, and [seed 85 was later traced to it](failures-on-crowded-cores.md).

**A simulated clock stopped** in `TestWhenEveryReplicaHearsNoTwinOrLateLeaderCostsATick`, where the leader's disk hangs. The sync of the archive waited for a mutex that the hung append held, and synctest does not pass time during such a wait.
That lock is now a channel (`wait.Lock`), and the test is unchanged. Other mutexes are held across a call to the disk, and could do the same.

**A kernel test in the quick tier.** `TestASeatWhoseKernelWillNotSendItsBadgeIsTold` failed once in `.ci/run`: a call with a badge was not answered in its 4 s. That was later traced to [a race in the test](bugs/bug-2382-a-test-called-before-the-lobbies-were-open.md).
It has a real deadline, so it is now with the other such tests in `.ci/long`, and is otherwise unchanged.
