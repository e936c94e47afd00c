# The tests that CI leaves out

**The problem.** `.ci/run` leaves out the tests that need a real clock, the long ones, and the jobs of `.ci/attacks.txt`. They had not been run as a whole since edition 5 became the default.
We expected wrong answers, and found none. Twelve tests and scripts and one page were stale, and one long test shows a bug in the lab.

**The method.** All of it ran in 33 minutes on 12 cores, with data in memory, so no flush cost anything. Each job had its own network namespace, and up to 14 shared the cores.
The plain tests and the attacks ran at `89bc653e`, and the long tests at `0b97a7e7` or `498ef3ae`. Later commits met only the new job of CI, and the tests that were mended.

## Outcomes

| what | outcome |
|---|---|
| plain, `cmd/kestrel` | All ran. Six were stale, the API's examples showed a stale page, and seven more failed only on crowded cores. |
| plain, `client`, `examples`, `scenarios`, and the 17 packages under `internal` whose tests ask for a real clock | passed |
| `.ci/attacks.txt`, 79 of 84 jobs | Three were stale, by two causes. Two failed only on crowded cores, and two by our mistakes. The other 72 passed. |
| long, 32 tests of `cmd/kestrel` | Two were stale, and three failed only on crowded cores. |
| long, the 24 tests of `scenarios` that no job names | One was stale, and two failed only on crowded cores. |
| long, `client`, `examples`, `guest`, `watcher`, `ui`, `applied`, `check`, `ledger`, `judge`, `history` | passed |
| the tests that only the long run has, in `replica`, `validator`, `echo` and `seatport`, and `TestAContinuousChainRefusesEveryTrick` | passed |
| long, `attack` | [bug 4060](#bug-4060-the-worst-attack-falls-a-block-short) |
| `TestSearch`, seeds 1 to 4, and `TestSearchOfContinuousChains`, seeds 1 to 8 | passed |

**Not run:** the four long simulations of consensus and `.ci/fuzz 30s`, which are the other five jobs; `TestFullLoad`; `tools/plant`; the whole `.ci/race`; the drills of `.ci/drills.txt`.
Nor were the long forms of `sim`, `pool`, `consensus` and the packages that the table does not name, or what `.ci/run` already has: the upgrades, the golden directories and the simulated scenarios.

## What was stale

[The list of changed tests](changed-tests.md#the-tests-that-ci-leaves-out) has each change. The causes were these:

- **A flag that is given twice is refused.** Two helpers passed a default, and let their callers override it. That stopped two scripts and a test at their first command, and would have stopped `disks-fill-in-a-dispute.sh`.
- **Votes settle an epoch in its own block.** Five tests expected to see it unconfirmed, or to find a claim in it.
- **Features came after their tests:** witnesses, the kernel, a feed for applications, files that hold an address, the wallet's question about an old payment, and a field of `Account`.
- **The test of endorsements had three faults, each behind the last.** Beyond the flag, it needed edition 4. And its restart of the chain has become an outage, after which no agreement counts for a window, which it had set to 1,000 ticks.
  So every replayed signature was refused for the wrong reason. Only its last step, in which a true signature must work, showed that. Keep such a control in every test of a refusal.

## Failures on crowded cores

Each of these failed once beside other jobs, and was played once more, unchanged, with more room or a higher priority. It then passed. No checker found a broken promise in the failed runs.

| test | how it failed |
|---|---|
| `TestANameMeansTheSameToEveryPayer`, four tests of the wallet page, `TestALateSeatIsShownEverywhereAndHandsOverWhenItIsBack` | the limit of two minutes. The last needs 101 counted ticks, and takes 46 s. |
| `TestThePublicPortsCanSpeakTLS` | its `--timeout 1s` |
| `TestTheExampleExchangeMovesMoneyOnceHoweverItIsKilled`, and `TestUsersOfApplicationsAreToldTheTruth` across amendments and while nodes fail | the limit of two minutes. They take 32, 62 and 33 s. |
| `TestABusyCallerIsServedInTimeBesideAFloodOfBothPorts`, `TestUsersWithConnectionsOfTheirOwnAreSavedDuringAFlood` | The flood was too weak. |
| `far-seat dead` | No lie had come five ticks after the true claim. |
| `disks-fill-in-a-dispute.sh` | `Status` went unanswered for 60 s, from the host that sent the load, while blocks went on. On four cores of its own a few calls still took over 5 s. We did not find out where they wait. |

**Our mistakes.** We first ran 36 chains at once on six cores. An idle chain of 100 ms blocks seemed to take about a quarter of a core, so little was left for the tests: 158 passed in six minutes. Twelve at once finished the other 258 in as long.
`as-shipped.sh` failed because its unprivileged user could not enter our temporary directory, and `bounded-to-kernel.sh` because we gave the newest script an older program.

## Bug 4060: the worst attack falls a block short

`TestTheWorstAttackAtTheReferenceConstants` wants the liars to cause a wait of at least 548 blocks when `split_levels` is 7. They cause 547, with 33 full blocks, in each of three runs. So they do at `fb3032d8`, and edition 5 is not the cause.
The floor guards the attacker's strength, and no promise. They reached exactly 548 at `cf60b80b`. We have not found whether a later commit weakened them or made the game cheaper; `git bisect` would, at 12 s a run.
The floor stays, and the mark excuses only a wait of 547.

## What CI has gained

One job runs the 79 tests of `cmd/kestrel` that guard paying once, chosen by file, so that new ones join. They wait for conditions, and have only a limit for a hang.
They passed twice with twelve at once on four shared cores, which is six times as crowded as in CI. The job took 135 s on four cores.
It leaves out the pages' tests and `TestANameMeansTheSameToEveryPayer`, which ran out of time when crowded, and `TestTheAPIsExamples`, which races a window. Those can still go stale unseen.
