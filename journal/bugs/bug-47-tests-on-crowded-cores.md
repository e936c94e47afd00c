# Bug 47: some tests fail on crowded cores

**Closed** by [simulated clusters and tiers](../simulated-clusters.md). The tests of `tools/test` now run on a simulated clock, or wait for a condition with only a limit against a hang. We found the others by a scan for sockets, processes and timers,
and they call `needs.RealClock`. Those can still be starved, as can a drill. The rest of this entry is from before that.

**How it showed.** Three things have been seen, and [the review of changed tests](../changed-tests.md) records the first two.

- `TestUsersWithConnectionsOfTheirOwnAreSavedDuringAFlood` failed once, beside a drill and a search on eight cores. Every promise held, but one flood made 50 connections of the 100 required. Alone it made 1,583. It also misses that floor on fewer than eight cores.
- Two wallet tests failed at a load average of 130. The packages with timed tests have since run apart.
- `overload` stopped in one of its two [published runs](../../docs/results.md), because its generator fell behind.

**The cause.** In the first and the last, the test's own load fell short. That this came of starvation was only inferred. Nobody found why the wallet tests failed.

**The fix.** The first later failed on idle cores too. It had two causes in its own flood, and is mended as [bug 160](bug-160-a-flood-that-waited-for-its-victim.md). The others have no fix, and no limit was changed.

**The test.** There is no steady one. A test that is marked as expected to fail must fail every time, and none of these is known to.

A test of rot also failed now and then, for a reason in the system. That was [bug 152](bug-152-damage-that-was-miscounted.md).

## A search for more

We made about 100 runs of packages' quick tests on five cores, several at a time, at `244a7c3` and some later commits. `internal/replica` passed five whole runs, and one under the race detector. `cmd/kestrel` and `scenarios` passed five each.
In 14 packages, the tests that take under 0.7 s also passed 40 times each. **No test failed for a race of its own.** So few runs cannot rule out one that fails once in twenty.

Six tests of `internal/replica` did reach their two minutes, when we ran that package three times at once, with 20 tests in parallel, of which three had the detector. The logs that we read show about one block a second where 20 were due,
and leaders that kept handing over for lateness. That is starvation, and nothing was changed for it. A whole run takes about 220 s of processor time, and no one part of the system stands out in its profile.

We did not repeat the long tests, but for those of the seats' port, or any script in `.ci/attacks.txt`.

## Later failures

All of these came while several programs shared each core, or while the host withheld a quarter of the machine's time. No limit was changed for them.

- Most of the TypeScript package's tests on real processes failed as `expired`, and several of the wallet page's missed their times.
- With every package's tests at once on eight cores, `TestSmoke`, `TestNoTheftThroughAHang` and `TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime` failed, and `internal/replica/consensus` took over ten minutes.
- `TestFullBlocksTakeNoMoreRoomThanIsAllowedForThem` gave up on a flush after 3 s. That wait was no part of what it tests, so it now waits longer.
- CI's first stage failed once, with every package at once on 32 cores, of which the host withheld 42%. The tests were `TestSmoke`, `TestTheExplorerInABrowser`, `TestThePublicPortsCanSpeakTLS` and `TestSeatsHaveEqualSharesOfTheLinkWhateverTheOthersDo`.
  For a while that stage ran the timed packages apart, with fewer tests at once. A reviewer judged that a lighter load and no fix, so it runs everything at once again.
- Under the race detector, one case of `TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime` then failed, while the host withheld about 30%. It passed once with its cases run one at a time, but that lightens it, so `.ci/race` is as it was.
- `tools/test` failed twice on two cores: once while they were shared, and once while the host withheld up to half of the machine's time. `internal/replica` outlasted Go's ten minutes for a package in both, `cmd/kestrel` in the second, and `scenarios` failed in both.
  A run of everything now allows each package 40 minutes. No test's own limit changed.
- With every package at once, while the host withheld about half, `TestSmoke`, `TestStrangersTakeLittleOfAValidatorsLink` and one case of `TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime` failed. Two more failures in that run were [bug 535](bug-535-tests-shared-an-authority.md).
- Under the race detector, with as much withheld, `internal/replica/archive` outlasted Go's ten minutes for a package, though no test had failed or hung. That line of `.ci/race` now allows 30, as the one for `internal/replica` does.
- With as much withheld, `chaos`, `TestSmoke`, `TestRandomScenarios`, `TestALoneValidatorGetsItsStateFromTheReplicas` and twelve cases of `TestEachKindOfDiskCallHangsInTurnOnAMinorityOfReplicas` failed. Those whose reports we read had missed deadlines, with their leaders kept from a core for minutes.
  One test of a lost roster ran out of time under the race detector. `full-firewall.sh` and `TestANewLeaderMakesNoTickBeforeASeatCanHaveARelayToIt` failed once, and passed with less beside them. `TestAFloodOfCallsCannotKeepASeatOut` failed twice, and passed alone.
  `undercut` failed three times, with too many sales at the first try. So did `ccd0d73`, by the same margin, in turn with it on the same cores.

**One TypeScript test is still lighter on the client than at `42e5bfa`,** as someone who did not change it judged. In the test of a tip, the 200 sends have a thread of their own. No assertion is looser.
