# Why tests failed on crowded cores

[Some tests](the-tests-that-ci-leaves-out.md#failures-on-crowded-cores) had failed on crowded cores and passed a rerun, and [starvation was inferred](tests-that-failed-now-and-then.md#what-still-needs-its-cores).
We read those that `.ci/run` plays for their deadlines, and then stopped their processes on purpose. All runs shared three cores with up to six other chains, and had their data in memory.
No run gave a wrong answer. The first failures left no logs, so each cause here is that of a failure which we made.

## Tests that needed a core for no reason

| test | what we did | before | the change | after |
|---|---|---|---|---|
| TypeScript, `gets past providers that hang, forge and bait` | The bait answered 400 ms late. | 2 of 2 failed. A seller with one quote waits 50 ms for the others, so the bait was never carried. | A try's quotes are released together. | 2 of 2 passed. |
| TypeScript, `is not left to dear providers` | The honest provider answered 400 ms late. | 2 of 2 failed, by the same 50 ms. | The same, and the test signs the honest quote, as it did the others. | 2 of 2 passed. |
| TypeScript, `does not take a replica that cannot answer for a moment` | Node was stopped for 4.5 s. | It failed, since the client gives such a replica 4 s. | The test moves that clock itself. | It passed. |
| Five tests of paying once, with orders of 3 s | All but the replicas were stopped for 3.5 s, about every 2 s. | Two failed, each at a payment that only prepares the test: `has expired unsaved`. | Four have orders of 10 s, and outwait those. Each takes 7 to 14 s longer. | Those two passed, with such a stop about every 3 s. |
| `TestALateSeatIsShownEverywhereAndHandsOverWhenItIsBack` | Crowded cores. | Its two minutes ran out in the last loop, which was still making withdrawals. It needs 101 ticks that follow users' moves, and started two commands for each. | A user in the test's own process withdraws meanwhile. | It passed in 55 s. |

Releasing the quotes together was not enough for the dear providers. With the real provider stopped for half of the time, that test still failed 1 run of 4. We infer that its quote was refused or stale.

The late seat's test was also stale, in four places. A chain's only seat is now awaited until a game passes it over, so the test sees it `late` with an empty bucket, and no longer sees `no veto` on the page. It led to [bug 5500](bugs/bug-5500-unbond-named-the-old-rule-for-a-hand-over.md).

## Limits that starvation truly breaks

| test | what we saw |
|---|---|
| `TestARecoverySaysThatAnOlderBlockIsLacking` | Its two minutes ran out after 48 deposits in turn, each of them accepted. With more room it took 41 s. |
| `TestUsersOutbidStuffers` | A replica was silent for the whole of a `--timeout 2s`, which is that step's subject. With more room it passed. |
| `TestAChainOfTheLastReleaseMovesToTheKernelUnderLoad` | Its stored chain has orders of 5 s, and stops of 8 s let a user's order expire. The test used to hide that error, and wait up to 15 minutes for the user's next round. It now fails at once. With no stops it passed in 123 s. We did not make it miss its pending guest again. |
| TypeScript, `an answer that stalls after its headers` | It outlasted its 20 s when Node ran for 0.4 s of every 2.9. With 1.2 s of every 3.7 it passed, as did the other 208 tests of 18 files. |
| TypeScript, `takes a tip within the limit while a crowd fills its blocks` | It passed, but took 115 s. It must make 320 payments a second to fill a block. |

**We left the two minutes alone.** Nine of the earlier failures were by that limit. It is not only a limit for a hang: on a chain with a long window or epoch, it is also what would fail a command that waited for one.

`TestAMachineThatFoundAnEarlierReleasesReplacementDoesNotPayItAgain` keeps orders of 3 s. It outwaits two and a half lifetimes, which would be 50 s. So do `TestResultsThatAnEarlierReleaseWroteKeepTheirIDs` and `TestWhatAMachineKeptIsDatedByTheRestoreThatLostIt`, which `.ci/run` does not play.

## Not made to fail

| test | what we tried |
|---|---|
| TypeScript's 200 orders of 3 s that expire at once | All replicas were stopped for 1.5 s about every 2 s, and then four for 3.5 s. It passed both times. By reading, it fails if a replica cannot gather a majority in 3 s. |
| TypeScript's paused replica and killed leader | It passed on crowded cores. Under the stops of 1.5 s it had made 120 of its 200 payments when we ended it. It already orders again what has expired. |
| `TestGoldenDefaultChainFinishesItsDisputeAndPaysNothingAgain` | The test's own process was stopped for 10 s of every 12, until long after the notice had ended. It passed. |
| `TestGoldenClustersFinishTheirDisputes`, for `727021fe` | The same, for 8 s of every 11. It passed. By reading, its attack must start before the next epoch is decided. |

## Not traced

- `TestUpgrade` was only read. Its drill allows 4 s between blocks, which is a real limit.
- The exchange's test of paying once, `TestUsersOfApplicationsAreToldTheTruth`, `TestANameMeansTheSameToEveryPayer` and the page's tests had run out of their two minutes. We did not show whether they were still making progress.
- `TestThePublicPortsCanSpeakTLS` must meet a bad certificate within `--timeout 1s`. We did not make it fail.
- The two tests of floods, `far-seat dead`, `disks-fill-in-a-dispute.sh`, the drills and the outside check's episodes were not run.
