# Whole clusters on a simulated clock, and tests in tiers

**The problem.** The quick tests took 1,777 processor seconds with compiling, and half an hour on two cores. CI took 44 minutes on 32, and a crowded machine failed it ([bug 47](bugs/bug-47-tests-on-crowded-cores.md)).
104 tests of the replica ran clusters on real sockets with 50 ms blocks. With twelve at once on one core, eight cases of one test reached their two minutes.

## The seam

| option | what we found |
|---|---|
| A global network that a test swaps | A spike ran 90 of the 104 so, in 106 s on one core. It allows one test in a process, and has no hosts, so no link can differ from another. |
| An interface in every package | Each would need its own fake. |
| **One `env.Env` for each daemon** | Its zero value is the real machine, so it is one more field of a config, and tests run in parallel. |
| A deterministic scheduler | It would replay a seed exactly, but needs a changed runtime. The pure simulators already replay. |

`simnet` has hosts, processes, and a link from each host to each, with a delay, a rate, losses and cuts. Its addresses are on loopback, since the client sends plain text only there. A real `Env` refuses to dial them.
The public port's turns run on it too. The lobbies, hails and probes need the kernel, and are left out. A validator's disk keeps its own seam, `Options.Disk`, because `vfs` cannot truncate.

The replica's package fell from 212 s to 26 s on five cores, before the tests of the hearing were added. Much of that is tests that moved to another tier. Every cluster test that is simulated passed with no assertion changed.

**A wait for a mutex stops the clock.** That kept three tests on the real one: a full disk and a hung disk, under Pebble's lock and ours, and the explorer's memo. It also hung the search, in a transport that used a `RWMutex` to wait for its handlers.
That is now a semaphore, and `simnet.Test` names such a mutex after half a minute. We guessed that a pause should block writes. TLS holds a mutex while it writes, so a pause holds the bytes back instead.

## The tiers

Before any cut, and without compiling or the replica's package, the quick tests took 942 processor seconds. `cmd/kestrel` took 410 and `scenarios` 110, nearly all in real processes. No profile had a peak worth cutting: the largest in the replica's is 10%, for signatures.
So the whole gain comes from the simulated clock and from the tiers, and no search was shortened. `tools/test` passes `-short`, under which `needs.RealClock` skips 424 cases. It took 290 s on two cores.

An earlier review judged it no fix to run timed packages apart. That still holds: those tests can be starved as before. They no longer decide whether a change lands, and `.ci/long` runs them on cores of their own.
`.ci/run` raises its own priority, since its three drills and the TypeScript tests have real deadlines.

## The search

`TestSearch` reuses a drill's founding, users, attackers, director and account of what may be excused, so the checker is as strict as in a drill. Only the nodes and the faults are its own.

| | faults | processor seconds | faults for each |
|---|---|---|---|
| `chaos`, the drill with the most faults | 26 | 513 | 0.05 |
| the search, ten seeds | 647 | about 230 | 2.8 |

Its faults are shorter than the drill's, and its load is lighter. A fault on several nodes counts once in both.

| planted bug | found |
|---|---|
| The log is not synced | within five seeds, as a ledger that stays halted. At first ten seeds gave no broken promise, so we added losses of all power, and count a halt as a finding |
| A read passes no barrier | within five seeds, as `stale_read` |
| A move is forgotten after two blocks | within five seeds, as `applied_twice` |
| A provider vouches for any balance | within five seeds, as `bad_buy` |
| Every block is a tick | **not found** before we stopped the run. Computing takes no simulated time, so we think that the validator was never late |

About 75 runs on unplanted code failed twice. One is [bug 670](bugs/bug-670-ticks-stop-beside-four-sound-replicas.md). The other was seed 1, whose output we did not keep. It passed in eight other runs, and its cause is unknown.

It plays no slow or hung disk, flood or censor. A paused node's timers run on, and a killed validator closes its files in order.

## Tests that changed

No assertion or limit changed. The simulated tests run the same bodies. These also changed their rigs:

- A stopped replica now refuses a call. The harness used to accept it and hang up.
- `TestThousandsWaitAtOneFollower` exempts all of loopback, since its client has a host of its own.
- `TestAFullDiskStopsAReplicaWithOneSentenceAndLosesNothing` has the simulated network close the ports of the process that ended.
- `refusal`, in `formats_test.go`, gives an address that cannot be opened, in place of a listener that fails.
- `TestAValidatorHasNoOtherWayOutOfItsProcess` allows `env.go`.
