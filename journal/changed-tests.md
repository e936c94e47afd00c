# A review of the changed fault tests

Someone who wrote none of the changes read them all against `3722c91`. A "wrong edit" below was made to the system, to see whether the test fails.

| test | verdict | why |
|---|---|---|
| `starved.toml` | **weaker; mended** | Counting ticks for blocks is fair, since every block was once a tick or full. But a leader whose clock counted its pauses passed, and one that ticked by the wall clock alone met the limit of 42 exactly, and broke only `slow_move`. With blocks of 100 ms and the same limits, the second takes 46 and 63 ticks, and the true leader 38 in all three runs. The first takes 40 and 52, so only the rounds' own tests are sure to catch it. |
| a provider that is fed false blocks | **weaker; mended** | It had stopped checking that no overdraft is bought. Now the provider does quote for one, and the ledger must refuse. It fails if the ledger ignores a quote's hash. |
| the seat in debt (`debt_test.go`) | **weaker; mended** | Debts and TLS are gone, but no quick test limited the gap between blocks under 199 greedy seats. `TestSeatsThatUseAllTheirSharesCannotStopTheBlocks` does, to the same 30 block times. |
| `storm.toml`'s attacker (`986fb3f`) | **weaker in one way** | It was changed after it filled 29 blocks of the 30 required. No limit moved, and liars no longer waste their turns. But a liar with no move of its own has stopped leeching, and nothing requires the run to have a slow block. The most that copies can cost is tested only by [simulation](stealing-rounds.md). |
| `mob.toml` | new, and **kind** | Its users come 20 s into the flood, as was specified. A burst from fresh hosts does its harm before that. |
| waiting for providers in a drill | the test was wrong | Drills always meant their providers to be there for the first user. The failed run was within the old limits, the new ones are tighter, and one provider is still wiped under load. No drill restarts every honest provider at once. |
| `after_s` in `rush` and `overload` | the test was wrong | It was the generator that fell behind. The rate, the count and the limits are unchanged. A replica's first 10 s are not measured. |
| `TestNoBlocksPileUpWithoutAQuorum` | rightly replaced | A fixed schedule allows one short gap, and the new bound is the tightest that it meets. Making up missed blocks failed it 3 times in 3. |
| `recovery_blocks` | as strict | The block before a commit is the one after which the old count saw the offer. The limits are unchanged. |
| the TypeScript crowd | as strict | The old client signed expired fillers again by itself. The user's own move must still be saved within its limit. |
| the checker's bound, 320 to 340 | rightly replaced | The promise changed, to 640 blocks of the 650 allowed. No scenario's `wait_max` rose, and the seconds are now judged too. |
| `no_ticks` and *hindered* | stricter, with a gap | Idle blocks count against the deadline unless the leader was hindered. But any election, or any fault on the leader, excuses a gap of any length. Only `block_gap_max_ms` and `elections` catch that. |
| `sybils`, `fast`, `bank-run` | stricter | Limits were only added or tightened. |
| the sybils' calls (`432f045`) | stricter | Their queue grew fourfold, and they must fill it in the same 120 blocks. |
| thieves and knocks | as strict | The same crowd and the same deadline. The repeated knock now allows the seat one try, where it had a minute. |
| the seats' floods | rightly replaced | Each old kind has an heir, with as many strangers' connections. A seat has one turn, so one that lies floods only while the game stands still. We compared the code, and not the load. |
| the liars | rightly replaced | A late lie cannot chain splits in one block, since the ledger asks only for what is due. |
| tests of `pull`, `door`, `seat`, `seatport` | rightly replaced | Seven wrong edits each failed an heir: the wall clock, a tick before its round ends, a block that waits for ever, no credit for copies, no allowance for the link, a second turn by reconnecting, and connections that outlive a seat. |
| `false_claims` in `upkeep` and `rekey` | the tests were wrong | The figure is for one epoch, and both asked for the total. Each now asks for all of an epoch's lies. |
| the audit of archives, and the observer | as strict | The audit starts where the retention does, which is block 1 by default. A gap in the record still fails. |
| forged rates and offers | rightly deleted | A provider sends no move, and there are no offers. |
| CI's limit on long tests, 20 to 30 minutes | no test's limit | It covers a whole package, which has grown. |

**`no_ticks` in `cold.toml`, at block 637.** It was blamed on parts that filled a round and so withheld the tick, which `db66c69` fixed. We ran two epochs of 10,000 withdrawals among 300,000 accounts,
with `lane_bytes = 262144`. Without that commit the run broke `no_ticks` six blocks after the first epoch was paid, and with it the run passed. We did not see the record of the first failure.

## Later changes

A second reader, who wrote none of these, checked them at `5c5a39c` by reading alone. The figures are their authors'. **Four are weaker, and were not mended at that commit.**

| test | verdict | why |
|---|---|---|
| timed packages run apart (`d33e2f0`) | **weaker** | `no_ticks`, `slow_move`, the demo and two wallet tests failed at a load average of 130, and the load was then removed. No limit moved, and such a machine is outside the promises. But starvation was inferred, and nobody found why the wallet tests failed. |
| one drill for each eight cores (`dc998e5`, `d46ba39`) | **weaker** | Eight drills on eight cores broke `no_ticks` and `slow_move`, and they passed unchanged with fewer at once. That fits the promises, but it is a lighter load after a failure, and not a fix. Only a planned fault now starves a node. One drill [fails alone on two cores](../docs/testing.md#drills). Three drills became long tests, which CI still runs. |
| the control without generations (`cb20056`) | **weaker** | It found no fork at five replicas, and was moved to three. The storm was strengthened later, but nothing shows that it can find this fork at five. One scripted story, `TestAnOldHolderIsPartOfNoQuorum`, does. |
| the refill test in `retention_test.go` | **weaker in one way** | Asking for the peers' exact floor was wrong, since they serve what is left in a partly pruned file. But it then took any lower floor above 1, and never read a block there. It has since been mended: the floor must be the oldest block that a peer serves, and every block from there is read and checked. |
| `TestFullLoad` (`5c5a39c`) | as strict, with **an open failure** | It has the whole machine, as at `3722c91`. But it failed on 8 cores, which the test itself says are enough. We saw no run of `3722c91` on 8, so a loss of speed is not ruled out. CI's limit on a long package also rose, to 45 minutes. |
| `starved.toml` (`53df9eb`) | stricter | The limits are the same, and each pause now spans more blocks. A clock that counts its pauses can still pass, as the first table says. |
| the fooled provider and the greedy seats (`53df9eb`) | as strict | The ledger must refuse the overdraft's quote by name, and the provider must end with no exposure. The gap is still 30 block times, in a long test. It requires that each flood was answered, but not that the link was full. |
| the worst attack (`cf60b80`) | as strict | The test is untouched. It failed because the attacker caused too short a wait, 536 blocks of 548, and the attacker now causes exactly 548. Drills measured earlier met the weaker one. |
| waiting for the third replica (`d33e2f0`) | rightly replaced | `ErrPruned` speaks only of replicas within reach, and the test had not waited for the one that keeps everything. Its assertions are the same. |
| overlapping downloads (`7ec9f63`) | rightly replaced | No real index arrives in no time. A validator that fetched its state first would still fail. Nothing gives an inbox priority over slow parts, and the test no longer meets that order by chance. |
| the thief's heads (`77d6393`), the exchange (`03f1255`) | stricter | There are three more forgeries, checks of the alarm and the disk, and one more request that must never be paid. The other amounts are the same. |
| `diskOf` (`f1c191b`) | stricter | A failed call could pass for "no blocks lacking". It now asks again, within the same deadline. |
| `consensus.play` under `-race` (`a45b130`) | as strict | CI had no race detector before, and it still plays every story without one. |
| `3ea0eef`, `db05061`, `ef19570` | as strict, or stricter | They change two existing tests. The order of paths has 32 liars for 4, and a send's false replica no longer races its caller to time out. |

**`TestFullLoad` on eight cores** had indeed slowed: about 4,000 withdrawals a block, where `3722c91` fills all 16,384. The client had changed under it, from shared HTTP/2 to a connection for each call in the clear.
With `client.AsExempt()`, which is its old transport, it fills every block and passed on eight cores twice.

**`986fb3f` is undone,** since it changed a workload after a failure and was not as strict. Every liar leeches again.

## Changes after `5c5a39c`

A third reader, who wrote none of them, checked these. **Three of the four weaker tests above are mended in full, and one at a price.**

- The control without generations forks five replicas again (`9f0eeb9`), and the refill test reads every block from the peers' oldest.
- All packages, and all drills, run at once again (`5010962`). That undoes both ways in which the load was lightened. The price is the excuse for starvation, below.
- `TestFullLoad` no longer uses `AsExempt`, so it is as it was when it failed. The client was fixed (`9d3b679`), and on eight cores it fills its blocks and passes.

| test | verdict | why |
|---|---|---|
| `TestALeaderWhoseDiskHangsHandsOver` (`083ccbe`) | rightly replaced, but **weaker; mended** | A leader may now apply what only the others have stored. But this test and its twin took their limit from the system's own constant, and passed when that was raised fourfold. Both now say two blocks. A leader that counts its own unfinished write, and a follower that acknowledges early, each fail the simulation. It did miss a fork that the new rule allowed, which `6c9c56f` fixed. |
| `TestALeaderThatIsLateWithEveryEntryHandsOver` | **weaker in one way; mended** | Its heirs are stricter about a slow state machine, and fail if 8 ticks are prompt, if 90 may be late, or if a prompt block clears the record. But its own story, a log that is slow with every entry, was left to one drill. `TestALeaderWithSlowFlushesIsPromptOrHandsOver` tells it again, with the old limit. |
| the storm that replaces keys | stricter | A fourth weather was added, and a third more seeds, so each old weather is met as often. |
| the excuse for starvation (`7b85f93`) | **weaker on a crowded machine**, by design | It is measured, counted in the report, and is only for what other programs take. A validator that kept silent for 0.45 s in each 1.5 s still broke `slow_move` beside two other drills. A drill that had its cores to itself measured none under its own flood. It takes the longest wait of any thread, so it may excuse more than was lost. |
| the excuses for an election, and for recovery | stricter | They had no end, and now end after 8 s and the absence budget. A hung log and rot excuse nothing. An election's excuse begins 1.6 s earlier, and one election after another is still caught only by a scenario's `elections`. |
| the wallet's orders (`09f8d39`) | the test was wrong | An order that expires while the browser reloads is rightly not made. Every assertion is kept, expiry in a test of its own. Nothing limits a reload to 5 s any more, which nothing promised. |
| the cheaper load and sybils (`84d3925`, `a098878`, `0a88e3c`) | as strict | The moves, rates and limits are the same, a wait is still timed from when a request was due, and a replica still makes a whole handshake for each user. We compared the code, and not the load. |
| the liars who share moves (`3bc6e1f`) | as strict | `worst` and `storm` had missed their floor on full blocks, so the attacker was strengthened and the floor kept. Every liar still leeches. We ran neither scenario. |
| no proxies unless links are cut (`ea14c4e`) | as strict | Only the four actions that cut links ever used them. They took cores from the system, so figures from before and after do not compare. |
| `TestOneRestartFires…` (`a213a99`) | rightly replaced | Its kills overlapped only by timing. It fails if a restart fires for the last fault's epoch alone. |
| fewer quick tests on few cores (`a213a99`) | as strict in CI | The long run has each of them on any machine. Only the race detector plays 40 seeds for 100 there. |
| the lobbies, the links that miss a tick, the full disk | rightly replaced, or stricter | Each old story has an heir under the new mechanism. The disk now fills at each write of a start. |
| `669376b`, `143d572` | stricter | One also checks the read's error. In the other, an answer given twice can no longer stand for one that is missing. |
| `beae4a2`, `07f635b`, `1e856ed` | as strict | The floods send the same things. The API's examples are no fault test, and now have the window that they print. |
| the round of a validator's return (`993f865`) | the rule was wrong | It now passes more records, but no later move. Each new one differs from one that passed only by some moves being a block earlier. Sparing that round always, or beyond the budget, fails a doctored record. |
| the oracle that missed a tick (`a9993e8`) | rightly replaced | The old rule was an attack. The test lets the oracle work for a head's time first, and a new one holds the other side of that line. |
| `FuzzBlocks` (`a40df21`) | the test was wrong | It was older than pruning. A false block still fails it, and a missing one unless the peer sent a floor and reading says so. |
| `tools/probe` (`62fdd7e`, `01b4785`) | stricter | Its own clock can only lengthen a wait. Its forged quote must still be refused as `bad_quote`. |
| the TypeScript test of a free withdrawal | the test was wrong | It assumed that no epoch closes between two withdrawals. The fee is still exact in either case. |
| every drill, since `70648cc` | **weaker; mended** | A cluster marked each port as taken by holding its UDP twin, so no replica could answer hails. Seats waited a second and then called without a badge, and a flood of hails hit nothing. Only the tests on a devnet met badges. |

**`TestUsersWithConnectionsOfTheirOwnAreSavedDuringAFlood` failed once,** when we ran it beside a drill and a search on eight cores, though it asks for them to itself. Every promise held, but one flood made 50 connections of the 100 required.
With less company the same scenario made 249 and 607 at `66e3bc8`, and 534 and 806 at `a213a99`, and alone it made 1,583. It also misses that floor on fewer than eight cores, where a port has one turn. We changed nothing.

## The last changes

A fourth reader, who wrote none of them, checked these at `2e9903c` by reading. **None is weaker.**

| test | verdict | why |
|---|---|---|
| how far a leader runs ahead (`a420013`) | stricter | The limit is still two blocks, but no longer follows the system's constant. The test of slow flushes is an addition. |
| the simulation's hooks (`e1e52d8`) | as strict | They are nil in every older test, and draw no random number there, so each seed plays as it did. |
| the path to the leader (`811e0dd`) | as strict | Its constants, attacks and verdict only moved into a function. The attacker now reads the knock, and in the old cases spares no call. |
| the client's probes (`d7f7549`) | as strict | It only adds a test. |
| a drill's ports (`5175e43`) | stricter | Hails, badges and the flood of hails now take effect. No drill meets a path without UDP any more, which the promises leave out. |
| the payouts' bound (`76d05f1`) | rightly replaced | Two points became 2,000, which reach the same smallest lane by bytes and by number, and check four more bounds. |
| the pool's totals and its twin (`76d05f1`) | stricter | The old seeds draw the same moves, and rekeys and sales have new ones. The totals' test now opens each epoch for the pool, so it is the twin that would notice if a block did not. |
| the rest of `76d05f1`, `a4e44c0` and `6e05a45` | stricter | Checks and cases were only added. |
| the full disk (`2e9903c`) | the test was wrong | It failed once. A start that outlived its run could take the next one's ports, which cannot happen in a process of its own. The writes, waits and assertions are the same. The log fits that cause, since the replica made blocks and could not be reached, but we did not make it fail again. |

`811e0dd`'s new test of late answers logs the ticks that were lost, as the other tests of detours do. It fails only if they are lost for 30 s.

**The test of a full disk failed again after that change,** so its first cause was a wrong guess, or a rare one. With 80 copies at once it failed 39 times in 40, each time with the test's port stuck on handing a caller to a
start that had hung with its listener open. A real process's end closes that, and now the test does. It then passed 40 times in 40 under the same load. Its assertions and limits are the same.
A reader who did not write `3f2640a` found it **as strict**: it cancels and closes only after `run` has returned its error, and the writes, the expected sentence, the count of warnings and the checks after the restart are unchanged.

`503ef95` broke `TestEachBlockIsFollowedAtOnceByAHeadThatShowsTheBackingAndAnyMiss`, whose idle seat joined in the middle of a round and was to be told of a miss. That is the behaviour which the attack used.
Both of its seats now play one round first. Its assertions are the same, and it fails if a miss is never reported, or always.
A reader who did not write `31044b6` found it **as strict**: its assertions and limits are unchanged, it reads only heads that follow the added round, and it fails if a miss is reported never, always, only for a late turn, or for every turn that was not late.

**The backup's tests follow the new command** ([bugs 12](bugs/bug-12-a-backup-that-never-paid-again.md) and [13](bugs/bug-13-a-backup-lost-its-blocks.md)). A second person compared them with the originals, and found them **as strict, or stricter.**
`backUp` in `retention_test.go` and `backup` in `tools/repro/lib.sh` copied files as rsync did, and now run `kestrel backup`. Their callers' assertions are the same.
`backup-across-a-record.sh` slowed rsync to 50 kB/s. It now delays each write of a block to about the same speed, begins the epoch at the same moment, and also fails if the backup does, or if no record falls within it.
`backup-of-a-refilled-replica.sh` now also fails if any backup does.
The slowed writes come after the state is copied, so that script no longer deletes a state under the backup. `TestABackupThatOverlapsARecordHoldsTheRecordedState` does, at five moments.

## Two tests that asserted bugs 11 and 22

A second person checked both. The first is **as strict**: it wants the same balance, and its overlap is now certain. But neither form had commands race to their ends, which hid [bug 109](bugs/bug-109-payments-asked-for-anew-were-lost.md).
The second is **stricter**: it wants the id in the sentence itself, and every other step is the same.

- `TestACommandThatIsRunAgainMakesNoSecondMove` wanted two moves from two equal commands at once. The second now has `--anew`, and the first is held up so that they surely overlap. The balance that it wants, which counts both moves, is unchanged.
  `TestEqualCommandsThatOverlapMakeOneMove` wants one move without the flag.
- `TestAFastWithdrawalGoesTheFreeWayOnlyWhenAskedAndUnderTheSameID` wanted "was not made" of a signed order that had not expired. It now wants that order's id with "may yet be made", and the reason that the command stopped. It still checks that no block holds the move.

## Tests that followed the ways to the leader

These changed with [bugs 1](bugs/bug-01-knocks-kept-for-later.md), [2](bugs/bug-02-relays-shared-one-ticket.md) and [56](bugs/bug-56-heads-and-turns-on-trust.md). A second person has checked them, and gives the verdicts below the list.

- `TestAValidatorTakesASeatLateAndPlaysThroughAFollower`, `newPlayerFor` in the replica's tests, and the benchmark in `far_linux_test.go` gave a seat only some ports. They give the same ones, with `none` in the other places.
- `TestDirectCallsCannotPushOutARelayedLineThatStandsBy` wanted four lines in all. It wants four direct lines and the relayed one, since ways no longer share their places.
- `TestARelayThatNeverPlaysCannotKeepAValidatorFromCallingAnother` holds the follower at which the seat gets its first relay. That is now one port earlier, since the first call no longer fails. Left alone, the attacker would have met no relay.
- The heads in `seat/play_test.go` named replica 0, which was also the leader of a seat that knew none. They name replica 1, and those that tell of a missed tick say that it leads.
- A drill's tap used to play every leader with the first replica's key. It now uses the key that the validator knocks for.

**Each of those is as strict,** by reading. The seats with `none` reach the same replicas as before. The relayed line must still outlast every direct call. A seat was seen to try its followers from the second port on, so the decoy still holds the first relay.
The heads' assertions are the same, and the tap only picks another key. `newTarget` reserves its ports, which changes no load. The nine reproductions differ from their originals only in style and in their marks, and no older test was removed or skipped.
One of the nine, `TestWhoeverHoldsFourPathsAndActsAtRandomTakesFewTicks`, **is off unless `SEEDS` is set,** where it ran five seeds. It says so, and two steady tests show its bug.

`notice` in `seatwire/ways_test.go` then changed with [bug 125](bugs/bug-125-a-twin-was-always-too-soon.md), and a second person has [checked it](#a-last-reading). It fetched a ticket in the name of a new process, which now gets another.
It repeats the seat's own fields, as anyone on the path can, so the attacker still learns the seat's true ticket. No assertion changed.

**The tests of verdict files name an end state** ([bug 8](bugs/bug-08-blind-after-a-restore.md)). A second person has checked them, and found them as strict.
`keepverdicts_test.go` passes the zero root to `keepVerdicts` and `findVerdict`, which now take one, and `verdictfiles_test.go` names the fields of a literal. No assertion or limit changed.
The same person compared the files that reproduce bugs 7, 19, 26 and 40, and `restore-with-validator-running.sh`, with their originals. They are the same, byte for byte.

**The test that hangs each kind of call leaves out one new method** ([bug 57](bugs/bug-57-an-alarm-was-cleared.md)). A second person has checked it, and found it **as strict**.
`kindsOfCall` wants a defence to use every method of `cache.Disk`. Only a lie that has won leads to the new `Replace`, so `TestItDefendsLaterEpochsWhileTheWriteOfItsAlarmHangs` hangs it instead. Every call that was hung before still is.
The exception is only in the list of calls that must occur. Those that are hung are those that were seen, so a defence that came to call `Replace` would have it hung. With a wrong edit that made the loop wait for `Replace`, the new test failed, and a lie won.
An old key's false alarm leads to `Replace` too, by the same code.

**The same test now wants a read of a file with an extension** ([bug 140](bugs/bug-140-a-slow-start-lost-the-alarm.md)). A second person has [checked it](#a-last-reading).
Every start now reads the alarm, which alone would have met its demand for some `Read`. That read is hung too, and nothing was removed.

## Tests of jams

A second person has checked the first four of these, and compared each reproduction with its original. Their findings follow the list.

- The last assertion of `TestOnlyBytesThatAreNotAnswersJamARound` wanted one full sample to void a round, which is [bug 33](bugs/bug-33-short-bursts-stopped-every-tick.md). It now wants no tick in any sweep while the link stays full,
  a whole round's time after that, and, as before, no tick from a round in which the link lost packets.
- `tools/repro/full-firewall.sh` has a third mode, `shipped`, which loads the files in `deploy/` with their ports widened to the five replicas'. Its attacker and limits are the same.
- `tools/repro/unwatched-links.sh` passed on a jam or any warning. A lone replica now always warns, so it wants a jam on every network but the container's.
- `TestASeatWhoseKernelWillNotSendItsBadgeIsTold` asks `CheckBadges` where it asked `CheckBBR`, as its comment required, and also fails if that check cries wolf.

The first was **weaker; mended**. It took the loss of packets as an input, so nothing required a burst that lost them unseen to make no tick. That was [bug 110](bugs/bug-110-lossy-bursts-became-ticks.md), whose test requires it.
The next three are as strict or stricter, and `tools/pulse/run` only gained a check for root and a way to name the program.

The liars of `tools/repro/flooded-link.sh` could no longer reach a public port, since [that resets](bugs/bug-36-a-stranger-filled-the-outward-link.md) a caller who asks for small segments. They now accept large ones, and still send small ones.
With that change the lie still wins against the program from before the probes. A second person has [checked it](#a-last-reading).

`TestAWatcherThatIsCutOffGivesNoAnswerAndWaitsInNoTurn` failed once on crowded cores, with an answer just after its replicas had been sent SIGSTOP. That signal takes effect only once a thread is given a core.
The test now waits until every thread has stopped, and its assertions are the same. The cause is inferred, since the failure was not seen again.
A second person found it **as strict**: the wait comes before the first question, and a watcher that answers from memory still fails it.

**The clients' reproductions** were compared with their originals by a second person. The Go and TypeScript tests are unchanged, but for additions and two calls of `needs.Time`.
`tools/repro/lost-flow.sh` drops the flow to whichever replica the watcher uses, where it assumed the first. Its limit and timing are the same, and it still fails on the old program. It is **as strict**.

**`TestHailsFromHostsThatDoNotExistHoldUpNoOther`** ([bug 46](bugs/bug-46-a-test-moved-the-main-thread.md)) is **stricter**, says a second person. It runs the same commands and assertions, and a failure to set up its network now fails it, where it was skipped.

## Founding and the index (bugs 14 and 20)

No assertion, limit or seed changed. A second person read these and found them **as strict.** The kept directory from before the change also passes its test on the new program.

- `newCluster` in `internal/replica/cluster_test.go` gives each replica its word to found the chain, as `kestrel init` does.
- The simulated world in `internal/replica/consensus/world_test.go` keeps each replica's word apart from its disk, and spends it.
- `testdata/kept-release.zip` was made afresh, since the index has a new version. An older index is built again from the blocks.

`tools/repro/five-empty-disks.sh` has since gained a second half, for [bug 116](bugs/bug-116-a-spent-word-came-back.md). Its first half is unchanged. A second person has [checked it](#a-last-reading).

## The outside check follows the runbook

[The check](../tools/outside/README.md) changed in these ways when it came into the repository. A second person has [checked them](#a-last-reading). No limit or rule of its judge was loosened or removed.

- Its fault `restore` put back an old disk without the log and the index, as rsync left it. It now runs `kestrel backup` on that same old disk, and puts the backup in place. A new rule judges the backup's exit.
- The founding word and the knock at the peers' port needed no change: `kestrel init` writes the one, and replicas send the other. The new theme `backup` empties all five disks, and wants the gates shut.
- Its `kestrel pay` never overlapped with another, so it needs no `--anew`. A new user does overlap equal commands, and wants one payment.
- Three chains and the control share eight cores, where two chains shared six after the control had ended.
- A third chain plays ten new themes. A seed deals the first twenty to the first two chains as it did before.

## The tests of the peers' port, of leaders and of the public port (bugs 28 to 30, 32, 36, 38, 39 and 44)

A second person compared the reproductions with their originals. They are **as strict**: only a mark of bug 37, a mark of a long test, the choice of ports and two flags' help differ. The old `scenarios/replication_test.go` was not compared.
Two changes were made to `yield_test.go` after it failed, before it was committed.

- A leader whose flushes take 3 s was dropped. That **hid [bug 137](bugs/bug-137-a-slow-log-gave-way-too-late.md)**. The case is back with the same limits, and the system is mended.
- "Two are dead and one is slow" was allowed 10 elections for 2. That was **weaker**, and **hid [bug 176](bugs/bug-176-elections-that-could-not-help.md)**. The limit is 2 again, and the system is mended.

## A leader's duties (bugs 3, 31, 130 and 131)

- The cluster in `internal/replica/consensus/cluster_test.go` gives each member `Tunnel: obey`. A second person has checked it: no older test opens a tunnel, so none is affected. They also found the scripts in `tools/peerfaults` and `streamsonly_test.go` identical to the first reproductions.
- `deaf-leader` has since gained a mode, `behind`, and its other modes are the same. The accounts that `duties_test.go` makes up now fill in the new field `Echo`, and no assertion changed. A second person has [checked both](#a-last-reading).
The outside check's script user was mended once, after it reported two double payments. Its commands had inherited an ignored SIGINT, and now they do not. [The report](outside-checks.md#what-failed-on-the-way) has the evidence. A second person has [checked it](#a-last-reading).

## A last reading

Someone who wrote none of these compared them with their originals at `39de0b4`, **by reading alone.** Nothing was run.

| test | verdict | why |
|---|---|---|
| the liars of `flooded-link.sh` | as strict | They still send packets of 200 bytes, and only ask for larger ones. The flood, its timing and the limits are the same, and the new modes are off unless they are named. Like its original, it passes if the liars never get to claim. |
| `notice` in `ways_test.go` | as strict | Drawing a knock changes nothing in the caller, and the spoilt one spends no ticket. The attacker learns the true ticket, and exactly one kept knock must still be good. |
| `"disk Read ."` in `kindsOfCall` | as strict | It restores the old demand, which the alarm's read would have met alone. Every kind that is seen is still hung. |
| the second half of `five-empty-disks.sh` | stricter | The first half has the same steps and the same 10 s. The return of the disks is still checked, after both halves. |
| `Echo` in `duties_test.go` | as strict | The made-up followers are prompt, which they were taken to be before. A new case has late ones. |
| `deaf-leader behind` | stricter | Its lines run only in that mode. |
| the outside check's judge | stricter | No rule or limit was changed or removed. Four rules and one planted error were added. The control now runs beside the others, and its verdict still counts. |
| the outside check's `restore` | **weaker in one way** | The new rule lets a backup fail for a reason that the runbook lists. The replica then starts on an empty directory, so the fault is only a wipe. No rule wants any such backup to succeed. The theme `backup` does need a good one. |
| the outside check's script user | the test was wrong | It took a command that it had signalled for one that had failed, though the signal was ignored. The rule against paying twice is the same. It avoids the instant in which a command ends, so it says nothing of bugs 105 and 108. |
| two more names in `.ci/race`'s list of slow tests | as strict | They match only two new tests of the backup, which still run without the detector. |
| the last step of `.ci/run` | as strict | All eleven drills, both long packages, the models and the races still run, each on eight cores, as they did on 32. With 9 to 31 cores each used to have them all, and now has eight. No test that `attacks.txt` takes out of the long ones existed at `a70a977`. The limit for a whole package rose to 45 minutes in two places, and the step now needs root. |

Where `attacks.txt` names one case of a test, CI runs none of its other cases.

**From `a70a977` to `39de0b4` no scenario or rule of the drills' checker changed, and no test was deleted.** These changes were not listed above, and each is as strict.

- Four vectors in `sdk/test/vectors.jsonl` have the order's new format and its `maxAccountFee`. Their envelopes are the same.
- The sparring ledger fills in a head's new fields, and works out `Rival` with the replica's own function.
- The rounds' tests pass `Connect` an origin, and `config_test.go` follows a new name.
- `proofs/tick.pml` has one more step, and has lost none.

## The outside check's `restore`

The reading above found that a refused backup turned this fault into a wipe. Now the replica then gets the old copy without its log and its index, which is what the first version of the check always gave it.
The record says which source each restore had, and the judge's report counts both. No rule or limit changed, and there is still none that wants such a backup to succeed.
**The check has not been played since.** The fault alone was run, on made-up directories with a stand-in for the backup.
A second person found it **as strict** as the first version, by reading alone. The fallback deletes the same paths, a copy that fails stops the harness, and the backup's exit is still judged.
They saw no slip in the judge's two new lines, which only count, and give 0 for a record without a restore.

## A test that used up its neighbours' files (bug 148)

`TestAStrangerWhoHoldsEveryStreamDoesNotBlindAWatcher` no longer runs beside the other tests of its package ([bug 148](bugs/bug-148-tests-ran-out-of-files.md)). Its calls, limits and assertions are the same.
A second person found it **as strict**, by reading alone. Its three new lines are the body of `startCluster` without `t.Parallel`. It no longer shares its cores with other tests, but no assertion rested on that.

## Tests that were given more room in CI (bug 47)

No limit, timing, workload or seed of a test changed, only what runs beside it. A second person's verdicts follow the list.

- Under the race detector, `TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime` failed while three other packages shared its eight cores. It takes about seven cores by itself, as it did at `a70a977`. Its package now runs apart, three tests at a time.
- Under the detector, `TestReplicasWithDifferentRetentionsRefillEachOther` twice reached its two minutes beside other tests, at different points. Alone it takes 57 s, and took 55 at `a70a977`. It now runs alone.
- `TestANewLeaderMakesNoTickBeforeASeatCanHaveARelayToIt` lost 7 ticks once, while simulations filled every core. On a quiet machine it passed 12 runs of 12 on two cores. Its line now has four.
- The four longest simulations of consensus run side by side, on the same seeds. One after another they had not ended after 22 minutes.
- The replica's tests under the detector take up to eight minutes, so `go test` may now run them for 30, where its default is 10.

The second person read `3d45002` and `2c0550d`, which change no existing test, and ran the first three on five cores. **Those three are weaker in one way,** like the earlier cases above:
each is a lighter load after a failure, and not a fix. Every assertion is kept, and no promise of time holds for a starved node.

| change | verdict | why |
|---|---|---|
| the seats' port apart under the detector | **weaker in one way** | Its tests have fewer neighbours, and none is left out. The package passed in 39 s. The figure of seven cores was not checked. |
| the refill test alone | **weaker in one way** | The name that is skipped is the name that is run. Alone it passed in 62 s, and used 156 s of processor time, so it cannot share few cores within its limit. Without the detector it still runs beside all the others. |
| four cores for the new leader's test | **weaker in one way** | The line's six tests passed twice beside other packages, and this one lost no tick. Nobody has shown that starvation was what lost the seven. |
| the simulations side by side | as strict | Each name is matched whole, both where it is run and where it is skipped, and each line has `KESTREL_LONG`. |
| 30 minutes for the package | no test's limit | Each cluster still has its two minutes. The package passed in 375 s. |

The port that the replica's tests keep across restarts (`newPort`) now goes on accepting after an error ([bug 148](bugs/bug-148-tests-ran-out-of-files.md)). No limit or assertion changed.
A second person found it **as strict**, by reading alone: the loop ends when the listener closes, and hands over each connection as before.

## `TestFollowersThatTheSeatCannotReachDoNotLetALeaderTickWithoutIt` (bug 143)

It passed with only its mark taken off. But it waits for four refused tunnels, and on a crowded machine a detour may get the seat through after three. That wait now also ends once the claim is in.
A leader that was deposed used to skip the test, and now passes it. The attacker, the 20 ticks and the assertion are the same.
A second person found it **as strict**, by reading. The wait ends early only on the claim, which passed the test before too. A deposed leader makes no more ticks, and a skip never failed either.
`ticksUntilClaimed` keeps its limit, and `deaf-leader` its old modes.

## A question to a page that reloads (bug 194)

`browser.holds`, which every test of a page uses, no longer fails if the page's own reload cuts a question short. It asks again, within the same 30 s. No assertion changed.
A second person has checked it by reading, and found it **as strict**. It still returns only on a true answer, and any other error still fails. What a test has planted in the old page, such as the list of requests, is undefined in the new one, so no check of it passes there.
A question that clicks could click again in the new page. That can only add a move, which the tests count.

## The error that the outside check plants for P6 (bug 204)

It was planted in the middle one of all answers about any game, and is now planted in the middle one of those about a game that has a theme. The error and the rule are the same.
A second person has checked it, and found it **as strict**. No rule or limit changed. The error is still a total of 99, which is more than any theme allows, and it now always falls in a game that is judged.
A record of two themes, in which the old judge missed it, was judged again, and all thirteen errors were caught.

## A test that worked out a quote's expiry by itself (bug 58)

`TestNoQuoteIsAliveWhenALieWins` took every quote to last `quoteLife`, so no fix that shortens quotes could pass it. It now asks the provider's own handler for a quote after each block, and takes the latest expiry of all, where it took the last.
Its attacker, its constants and its assertion are the same. It has two more moments at which the lie enters, and fails if no quote was ever given.
A second person has checked it, and found it stricter. The old attack is one of its cases, and still gives blocks 303 and 328 without the fix. It also fails if the last safe block is one too late, or if a lie is thought to need one move more.

## Tests that changed with the bound on the wait (bug 43)

A second person's verdicts follow the list.

- `TestEachSeatIsAskedEverythingOnceInAnOrderOfItsOwn` expected the 12 beginnings that a start and a stride can make. It now wants at least 25 of a shuffle's 30.
- `TestReferenceBoundsAreThoseOfTheProtocol` has the derived 48 slow blocks, and 320 in all, for 45 and 317. The 340 is the same. `TestLiarsCannotMakeMoreSlowBlocksThanTheBoundAllows` reads the 48, and finds 13.
- `TestTheBoundsAreTheProtocolsSumsAtOtherConstants` and `TestTheBridgePromisesWhatTheCheckerHoldsItTo` compare the old sum with `DrillBound`. The second also checks that no chain promises less.
- The drills, their tests and `tools/outside` read `DisputeBound`, which is now looser for quick blocks. They now use the old sum, so their limits are the same numbers as before.
- The simulation of rounds is as it was, and fails on any early block. The real leader may now build one early, so a second simulation plays that, and allows a quarter of a block.

| change | verdict | why |
|---|---|---|
| 25 of 30 beginnings | as strict | It wants more variety than before, and still that each question is asked once. |
| 48 slow blocks for 45 | **weaker, and mended** | That test and `TestLiarsWhoRationEveryMoveForCopiesStayWithinTheBound` had gained three blocks. Both allow 45 again. |
| `DrillBound` in the drills and checks | as strict, **but for `tools/probe`, which is mended** | It is the old sum. The probe still read the stated bound ([bug 230](bugs/bug-230-the-looser-bound-reached-two-checks.md)). |
| the second simulation | **weaker, and mended** | Only it plays what the port calls, but it had 12 of the 40 seeds, and never checked that it showed anything. It now has all 40 and the first one's checks. It also wants some early tick (there are 30), and none before its round's end. |
| `TestLiarsCannotOutlastThePromiseOfAChainWithMoreSeats` | **weaker:** unchanged, but its limit moved | It reads the stated bound, which is now true of that chain. Its 668 blocks would break the old 640. |

`TestAnOverdueWithdrawalSaysSoAndWhy` now has 25 seats for 200, so that it waits for the same 120 blocks as before bug 43's fix. It uses one seat, and its assertions and its two minutes are the same. A second person has [checked it](#a-reading-at-8b7373a).

## `TestATunnelThatCannotCarryALaneIsHeldUp` (bug 65)

It fed the rule of the accounts a tunnel with 100 KB a second, and wanted a report within a minute. That rule cannot know when a move is due, so [the fix](bugs/bug-65-a-relay-that-is-only-slowed.md) is in the round, and the test has moved there under the same name.
It plays that rate and six others, with 24 kinds of delay, and wants the whole turn or a report within one round.
A second person found it **stricter** about the rule, by reading: the old rate is among its cases, and one round is less than a minute. But its tunnel is a model, so it does not show that a report reaches the accounts.
`TestATunnelThatItsLeaderFindsTooSlowCountsAtBothEnds` was added for that. Its path has since gained a time for the seat to think, which is zero in this test.

## The tests of copies, trials and a starved leader (bugs 38, 135, 151 and 175 to 177)

A second person has checked these. The three tests that lost their marks are otherwise the same. The limit of 2 elections for 10 is stricter, and `extraBytes` is zero in every older test.
The wait that was added to bug 175's test is sound, since a follower that knows no leader reports no failure. They made two more changes, which [a third has checked](#a-reading-at-8b7373a).

- That wait named the first leader's term, so it could never end if an election came during it. It now takes whichever leader both followers know. The seats, the limits and the assertion are the same.
- In `TestALeaderThatNeverMetTheNewcomerHearsOfIt`, the newcomer could reach the leader while the old holder was meant to be replica 2. The test was deterministic, but with one phase of trials in ten its control did not fork.
  The newcomer's own packets are now lost for those three ticks, so the leader can learn of it only from others, which is stricter. Both halves then passed with all 100 pairs of phases.

They also had the simulation of lasting faults reuse its list of packets in flight. The packets and their order are the same. On two busy cores the package had taken seven of the ten minutes that `go test` allows.

## A reading at 8b7373a

Someone who wrote none of these checked them **by reading alone.** Nothing was run.

| change | verdict | why |
|---|---|---|
| the wait in bug 175's test | as strict | It still ends only when both followers know the leader of one term, and the test goes on with that leader and term. |
| `TestALeaderThatNeverMetTheNewcomerHearsOfIt` | stricter | The new lines are the body of `commitAmong`, less the newcomer's packets. The leader has one way fewer to hear of it, and the control must still fork. |
| the list of packets in flight | as strict | Two arrays take turns, so the one that is read is never the one that is written. No packet, order or random draw changes. |
| `TestATunnelThatItsLeaderFindsTooSlowCountsAtBothEnds` | as strict | It still wants both ends to count the failure, within the same 60 s. Each term's tunnel has a flag of its own, so neither a failed dial nor an old leader's tunnel can pass it. A failed dial is now tried again, which was not its subject. |
| 25 seats in `TestAnOverdueWithdrawalSaysSoAndWhy` | as strict | Only one seat ever played, and every assertion and the two minutes are kept. It no longer shows that with 200 seats such a chain says `overdue` only after 1,380 blocks. |
| `watch` in `audit_test.go` | stricter | Every test that uses it now also fails if the watcher is still checking after a minute. |

They also read every other change to an existing test, scenario or tool since `244a7c3`. No scenario's file and no seed changed, and no line left `.ci/attacks.txt`. These were not listed above.

| change | verdict | why |
|---|---|---|
| the drills' excuses for elections ([bug 54](bugs/bug-54-what-the-checker-excuses.md)) | stricter | Each case excuses what it did before, or less. |
| new modes of `deaf-leader` and `flooded-link.sh`, and of the program that delays links | as strict | Each is off unless it is named. The old modes have the same liars, rules and limits. |
| the greedy model's seed | as strict | It became a constant, with the value that every caller gave it. |
| `startMeddled`, the sparring ledger's withheld inbox, and more seeds for `FuzzParseMessage` | as strict | They only add, and do nothing in the older tests. |
| `TestProbesLeaveRoomOnAFollowersThinLink` | unchanged, but **it shows little** | It passes for a reason beside the fix, as [bug 98](bugs/bug-98-a-thin-link-was-full-before-the-gate-opened.md) says. Newer tests hold the fix. |

**One test is still weaker.** `TestLiarsCannotOutlastThePromiseOfAChainWithMoreSeats` failed at 767 blocks of 640, and passes at 668 only because its chain now states 890. A looser promise is not a fix, so that case belongs to what is open of [bug 43](bugs/bug-43-copies-outlast-the-promise.md).

## The rule on beacons

- In `TestReplicasThatShareAnUplinkTickOnlyWhileSomethingBeyondItEchoes`, the case "only two do" wanted ticks with no beacon, and now wants the refusal ([bug 112](bugs/bug-112-one-uplink-before-most-replicas.md)). Its old assertion is kept in a new case that names the exception.
- `flooded-link.sh` has five more settings, which are off unless named. It now starts each replica with a copy of the machine's boot id, and at its unchanged time limit it now ends, where it used to go on for ever. `no-ticks` has one more step.

A second person has checked these three. The case "only two do" guarded a sound ledger against a halt, so to turn it round **was weaker on that side**, though stricter against theft. The halt became [bug 330](bugs/bug-330-a-sound-ledger-paid-nobody.md), and
`tools/peerfaults/no-beacon` now demands that such a ledger pays. With its new settings off, `flooded-link.sh` builds the same network and flood, and gives the same verdicts. A run that reaches its limit fails. `no-ticks` lost no step, and no limit changed.

## With the third fix of bug 26

Someone else has [checked these](#a-review-of-the-changes-since-42e5bfa).

- `TestAnOldKeysReplacementDoesNotRestartADownload` failed if any index was asked for after the replacement. A validator now asks for the first state's, to check the chain, so that one alone is not counted.
- `TestAWatcherThatHasLostItsDiskCatchesUpThoughAReplicaHangs` wanted "ask a watcher that was running then" for the oldest move. It now wants the true verdict, and fails on those words.
- `TestTheExampleExchangeMovesMoneyOnceHoweverItIsKilled` needs a watcher that cannot judge old deposits. The wiped one now loses its genesis's accounts too, and the test waits until it says so. Every assertion is kept.
- `restore-with-watchers-running.sh past` wanted `not_found` for the new epoch 2, which the watcher now works out. That epoch now begins with an overdraft, and the script wants that verdict. The undone one fails it, as before.
- The sparring ledger serves older inboxes, annals and the first state, as replicas now do.
## The outside check's crowd, and what a drill excuses

Someone else has [checked these](#a-review-of-the-changes-since-42e5bfa).

- The crowd of `tools/outside` moved into a process of its own ([bug 220](bugs/bug-220-the-checks-crowd-delays-its-own-bids.md)). Its threads, hosts, keys, tip, pauses and the rules' limits are the same. It learns the height up to 50 ms later, and starts once Python has.
  A new rule demands that it kept the going rate above its tip. The check's other changes only add themes, clients and rules. The new clients run in every theme, and the old themes draw the same faults from a seed.
The next changes are for bugs 290 to 295, and [have been checked](#the-tests-of-bugs-290-to-295-checked). The rig's `refill` in `backup_test.go` now notes its floor, as a whole replica does. Without the note it is a replica that is still being refilled, which a backup now reports. No assertion changed.
`tools/repro/founding-from-copies.sh` gained two cases, and the relay in consensus's `cluster_test.go` a fault that is off unless it is set.
## The control of the flood of calls

Both of these follow from the fix of [bug 49](bugs/bug-49-a-flood-and-no-badge.md).

| test | change | why |
|---|---|---|
| `TestAFloodOfCallsCannotKeepASeatOut` | Its control wanted a seat with no badge to be kept out in five calls of ten. It now wants the kernel to show 128 calls waiting in the common queue, five times. The flood, the three seats and their limits are unchanged. | The old control asserted bug 49 itself, with the very caller that bug 49's test wants let in. A seat whose badge failed might now pass by its copies. `TestASeatGetsInWhileStrangersAndOtherSeatsFillTheirQueues` still fails in that case, since there nothing is served. |
| `TestEachBadgeReachesItsOwnLobby` | It opens a porch before the lobbies, and has it in use. | That is the port's new order of listeners. No assertion changed. |

The stranger of `tools/repro/full-firewall.sh` now sends hails that are answered ([bug 272](bugs/bug-272-a-stranger-whose-hails-were-too-old.md)), and the script has a mode `late`. In the old modes the liar now starts just before the stranger, and not just after.

Someone who wrote none of the three has checked them.

| change | verdict | why |
|---|---|---|
| the control of the flood | **was weaker, and is mended** | A full queue does not show that a badge is needed. Under this flood, on four shared cores, a seat with neither badge nor copies now gets in 8 to 10 times of 10, so the old control cannot come back. See below. |
| `TestEachBadgeReachesItsOwnLobby` | as strict | It fails when the kernel is made to send every badge to the common listener. |
| `full-firewall.sh` | stricter, by reading | The old modes have the same firewalls and limits, and the stranger's flows are now answered. |

In the flood, a call now counts only if it got in on the connection whose SYN showed its badge, so no copy can hide anything. The control also waits until five calls of ten with a false badge in their SYNs are dropped.
It may try several tens, where the old one had one. With every badge sent to the common listener, the three seats got in 3, 6 and 7 times, and the test failed. So it did before this mending, with 6, 5 and 7. The mending only adds conditions.

- A drill forgets which leaders were deposed in fewer cases ([bug 54](bugs/bug-54-what-the-checker-excuses.md)), so it excuses what it did before, or less.

## The trunks in `deaf-leader`

Since [bug 175's fix](bugs/bug-175-liars-depose-a-starved-leader.md), a link that loses only new calls lets the validator through on a trunk, so no line of CI made a real leader hand over or a real follower take a detour.
CI's lines for `behind` and `unreached` now add `trunks`, which loses those connections too. All the old rules, the liar and the limits are kept, and `path` and `full` are played as before. Someone else has [checked that](#a-review-of-the-changes-since-42e5bfa).

`.ci/race` runs the two tests of a starved leader before the other packages, and not beside them ([bug 320](bugs/bug-320-handshakes-that-were-begun-in-vain.md)). The tests themselves are unchanged. The same review covers that.

A second person has checked the tests of bugs 175, 212 and 213. They only lost their marks, and the greedy model's new field is off unless it is set.
## The tests of bugs 290 to 295, checked

Someone who wrote none of these has checked them.

| change | verdict | why |
|---|---|---|
| `refill` notes its floor | as strict | A real replica notes its floor at each sweep, whether it has pruned or has given up on what no peer keeps. No assertion changed, and the case without the note has a test of its own. |
| two more cases in `founding-from-copies.sh` | stricter | They only add. The older cases have the same steps and limits. |
| `breakAfter` in the relay | as strict | At 0, as in every older test, the relay returns exactly when it did. |

## Tests that depended on the speed of the machine

Someone else has [checked these](#a-review-of-the-changes-since-42e5bfa). Each failed on crowded cores, for a fault of its own.

| test | change | why |
|---|---|---|
| "does not take one provider's word for an overdraft while another is silent" and "is not kept waiting by providers that take turns to say that they are behind", in `sdk/test/devnet.test.js` | They run by themselves. Their text is unchanged. | They shared one thread with 19 others, and took 4 s where their order lasts 3. The client then rightly said `expired`. Alone they take 0.3 s. |
| the other 19 of that group | Four run at a time, and not all. Their text is unchanged. | Beside a compiler, twelve let an order expire. A machine with twenty times more work than cores still fails them, since its blocks are 100 ms. |
| "takes a tip within the limit while a crowd fills its blocks" | The crowd is still 200 queues of one cent with no tip, but 192 of them sign with Node's own Ed25519 and make one call for a payment. The user and the assertions are the same. | The crowd's thread could not fill a block, so no tip was ever needed. It passed once after 268 s. |
| `TestAProviderThatIsFedFalseBlocksBuysNoOverdraftAndRecovers` | Its forger waits until it has forged a block before it names that block's hash. | It could name an empty hash, and the provider then saw through it before the test's overdraft. That cause was found by reading, after one failure. The forger is now only better at hiding. |
- The error that the outside check plants for P20 is now an answer that is stale by one block, where it was one lowered by five, which might not be stale ([bug 311](bugs/bug-311-a-planted-error-that-was-none.md)).

## A review of the changes since 42e5bfa

Someone who wrote none of them compared each change above that had no second check with what it replaced, by reading.

| change | verdict |
|---|---|
| the wiped watcher, `restore-with-watchers-running.sh past`, the outside check's crowd, the error planted for P20, bug 54's rule, the provider's forger, and the `trunks` of `deaf-leader` | Stricter. But `deaf-leader` goes on if it finds no idle trunk to lose. |
| the old key's download, the example exchange, the sparring ledger's past and its ignoring of reserves, and `RESTART` and `NAT=astray` | As strict. The last two are not in CI. |
| the drills' liars keep no spare relays | As strict, but no drill plays liars who do. |
| `.ci/race` runs two tests alone | As strict as at `42e5bfa`, but load was taken away after failures. On overloaded cores bug 175's test still failed 8 runs of 28, which is [bug 47](bugs/bug-47-tests-on-crowded-cores.md). |
| the tests of the TypeScript package | **Weaker in load,** with the same assertions. Fewer run at once, and 200 calls of `Client.send` at a time became 8. Most of that has [since been mended](#the-load-of-the-typescript-tests). |
| the control of the flood of calls | **Was weaker,** since it could try again until it passed. It now takes one sample of 40, as the reviewer proposed. |

A second reviewer found that sample as strict as the first control, and [bug 155](bugs/bug-155-a-liar-chose-the-way-of-the-probes.md)'s test as strict as bug 333's, which it replaces. Its other test lacked a beacon, and now has one.

## The load of the TypeScript tests

Someone else has [checked this](#a-review-of-the-typescript-tests-and-of-the-abandoned-hellos). All 21 tests of a sound devnet run at once again, with the text that they had at `42e5bfa`, and the crowd again makes 200 calls of `Client.send` at a time. No constant of the chain changed.
A log of every call, on one crowded core, showed three causes of the old failures.

| cause | what was done |
|---|---|
| A busy client took its replica for silent, and made all its calls again. | That was [bug 360](bugs/bug-360-a-busy-client-blamed-its-replica.md), and is fixed in the client. |
| Node loads and compiles much at first use, while the first orders' three seconds run. | For a while one payment and one quote came before the tests. That lightened them, and has been undone. |
| Each of the user's calls waited for the crowd's 200, on one thread. With 2 s for a call, every order expired before it was sent. | The 200 have a thread and a client of their own. The 8 that share the user's client stay, and so do the 192 light payers, without whom a slow machine fills no block. |

They are **not yet steady on an overloaded machine.** With the whole devnet on one core, four of the 21 outlasted their orders. On two cores, at a load average of about 200, all passed in three runs, and five failed in the fourth. That is [bug 47](bugs/bug-47-tests-on-crowded-cores.md).

## A review of CI's first stage, and of the test of a sweep

Someone who wrote neither change checked both.

| change | verdict |
|---|---|
| CI's first stage leaves out five packages, and runs two apart (`3ae86bd6`) | **The same tests, under a lighter load.** Each test of those five still runs in a later stage, with the same seeds and more. Each name that the long runs skip has its own line in `.ci/attacks.txt`. But the timed tests have fewer neighbours than when they failed, which does not mend [bug 47](bugs/bug-47-tests-on-crowded-cores.md). Six lines there play an attack without its control, as they did before. **The change has been undone.** |
| `TestASweepSparesWhatLiesBelowAForgoneGap`, for the check that [bug 400](bugs/bug-400-damage-passed-for-pruning.md) took from another test | Stricter. It fails if the sweep takes the floor for what is kept, in the index, in the files, or in both. The changed test passes all three. The old one's floor lay within the first file, so no file could have gone. |

## A review of the TypeScript tests, and of the abandoned hellos

Someone who wrote none of these checked them **by reading alone.** The TypeScript tests were compared with `42e5bfa` and `a70a977`. None has lost an assertion, and no limit or constant of the chain has changed.

| change | verdict |
|---|---|
| the 21 tests of a sound devnet | The same text, and all at once, but **weaker in one way.** The payment and the quote that now come first are tried again after any error. So these tests no longer meet a cold client or a devnet that has only just started. **That has been undone.** |
| the tip in a crowd | Heavier for the ledger, with 400 payers for 200, and one client still makes 200 calls at a time. But **weaker in one way:** the user who must bid shares a client with 8 of them, where it was 200. The old case failed on a crowded core, and is no longer played. |
| the rest of `sdk/test` | Stricter. Tests were only added, and four vectors now want a stored payment to keep its limit on an account's price. |
| the flood's abandoned hellos ([bug 160](bugs/bug-160-a-flood-that-waited-for-its-victim.md)) | As strict in its assertions, and no lighter. It sends the same words from the same hosts in turn, at least as often, and holds each connection at least as long. Each connection has its own copy of the line, and all end with the flood. No bug was found. |

Those hellos now meet the floor of 100 connections even in a starved flood, and one batch of idle requests meets the floor of 1,000 calls. So a pass shows that `burn` ran, and not that it ran at full strength.

## A review of the changes since ccd0d73

Someone who wrote none of them compared each with what it replaced, by reading.

| change | verdict |
|---|---|
| `TestTheRateOutbidsTransfersThatWaitForRoomInTheInbox` allows one more block (`0d66cef1`) | Weaker by the letter than its first form, but that was wrong. The block is allowed only if the rules admit no transfer at any tip. **So P26's next block does not hold for a transfer just then,** which [the API](../docs/api.md) now says, and the frozen list does not. |
| the outside check's feeds, pages and floors | Stricter. The old rules judge the old calls as before. |
| `tools/peerfaults/no-ticks` excused `timing` too | Weaker, and undone. |
| the rest | As strict, or stricter. |

A later reviewer found both changes of [bug 535](bugs/bug-535-tests-shared-an-authority.md) as strict as what they replaced. Another found that the longer time for a package in `tools/test` weakens no assertion, though a package that is merely slow now passes.

## Reviews of the changes since 58f413d

Each was made by someone who did not write the change.

| change | verdict |
|---|---|
| `.ci/race` gives a package 30 minutes, and not 10 | No assertion is weaker, and a hang still fails. A package that is merely slow now passes. |
| `upkeep` samples the disks ten times a second ([bug 537](bugs/bug-537-a-peak-between-two-samples.md)) | The old measure was wrong. The new one is as strict, except within a hundredth of the limit, where either may be the stricter. |
| tests read the number of a loss from the gate ([bug 423](bugs/bug-423-a-forgotten-consent.md)) | One was weaker, and a new test makes up for it. The rest are as strict, or stricter. |
| the loans' tests count bytes that were paid for, and not those that were sent | Accepted. The limits are the same. |
| the test of bug 557 no longer checked which directory is advised | Weaker, and undone. |
| the outside check's crowd, and its planted error for P16 | As strict. |

## A review of the fault tests' changes since 1bacc1fe

Someone who wrote none of them read the changes to `tools/outside`, `tools/repro`, `tools/peerfaults` and `scenarios` up to `6ffb1cc7`. Only how a chain is founded, a consent is given or exit 3 is read was meant to change.
No seed, limit or fault's timing changed, and no existing scenario's file did.

| change | verdict |
|---|---|
| The outside judge skipped a payment that was called expired, if a later run signed it again | **Weaker, and mended.** If that run ended in doubt, nothing was judged. Now the payment must be absent, or saved after it was called expired. |
| Its commands count exit 3 as "unknown", which no rule judges | **Weaker, and mended.** Only "pruned" was excused before. A command that always exited 3 and never paid would have passed. Now doubt is allowed only once the ledger may have forgotten the order. |
| P35 was reworded in the frozen list | Stricter, but the list then said that it had held at `a70a977`, where it was not tried. The old words are back, and the new ones are P70. |
| Each try of its commands has a new home, and two users have a new key file too | The workload changed, and is harder. |
| `init --trial`, `found` and `recover` in place of the words and of `accept_loss_after` | As strict. The gates are still watched for as long, and must still ask. |
| `--anew` in both `lib.sh` | It keeps the workload, since an equal withdrawal would otherwise exit 3. `backup-across-a-record.sh` lacked it, and one run in 900 drew its amount twice. That is mended. The others make no two equal moves on one chain. |
| `founding-from-copies.sh` | It no longer checks that words are spent, since there are none. It now also fails if `found` accepts the empty disks, which is stricter. |
| `five-empty-disks.sh`, `five-new-machines.sh`, `forgotten-consent.sh` | As strict. They copy settings where they copied words. |
| `stopped-command.sh` stops at exit 3 | As strict, since it checks the same balance. Its second half is new. |
| `no-beacon` begins with an old genesis and the exception, where it began as a trial | Its later phases are the same. It no longer shows that a trial with a public address is ready. |
| `no-ticks` restarts the five before its seat calls from the Internet | Accepted. A running replica no longer decides whether its chain is a trial, so the exception has to be taken out of its settings. |
| `flooded-link.sh` | As strict. With `MACHINES` or `INTERNET` the chain is real and names no exception, as before. |
| The tests in `scenarios` are skipped under `-short` | No assertion changed, but `tools/test` no longer runs them unless it is asked for the long tests. |

The two mended rules are the reviewer's own, and nobody else has checked them. They only add conditions.
The reviewer also let the judge excuse `kestrel check` when a reference pays again after `reference_blocks`. [That has its reasons](outside-checks.md#new-rules-and-their-first-runs), and still needs a second reader.

## A second reading of those

Someone else again read the reviewer's own changes, and the payout's test.

| change | verdict |
|---|---|
| The judge excused `kestrel check` when a reference paid again after `reference_blocks` | **Weaker, and replaced.** The checker measured from a reference's first use, so a third payment just after the second was excused. It also lists only ten findings of a rule, so ten excused ones could hide any other `paid_twice`, such as a sale's. Now `kestrel check --reference-blocks` measures from the last use, and the judge excuses nothing. It checks that the number was no less than any status gave, and a new planted error makes it one less. |
| The planted error for P79 avoids a height of 0 | As strict. The rule leaves those lines out, so a change there was no error. If no line fits, the error counts as missed. |
| A payment that was called expired is made only by a later run | Stricter than the skip that it replaced. It allows the blocks of the second before the command's answer was recorded. |
| A command is in doubt only once the ledger may have forgotten | Stricter than before, for the four users that record when they began. The two workers with new keys, and a run that signs again, may still end in doubt unjudged. No payment of theirs may be made twice. |
| `TestEachRowIsPaidOnceWhileReplicasAreKilled` | **No comparison was possible,** since only its last form was committed. That form is sound: it kills each of three replicas, and asks for equal results from both machines, 1,500 rows paid and the shop's exact balance. It allows $100 of tips, where [bug 790](bugs/bug-790-a-payout-outbid-itself.md) spent $1,330 and its fix at most $15. |

The replacement in the first row is this reader's own, and so is the change to a test in [bug 860](bugs/bug-860-repeats-were-worked-out-again.md). Nobody else has checked those.

## A second reading of the hearing's tests

Someone who wrote none of them read the changes in [deleting-the-relays](deleting-the-relays.md), [hearing-gates](hearing-gates.md), [continuous-hearing](continuous-hearing.md), [continuous-validator](continuous-validator.md) and the bugs below.
Of the tests that went with the relays, only those named here were compared line by line. The rest were judged by their table.

| change | verdict |
|---|---|
| A tick is lost only if it is the second to leave out a move | The meaning is right: blocks no longer wait for rounds, so about half of all ticks are a first. **But the same limit of 4 was weaker,** since four in a row now count as three. It is now 3. Ten cases on quiet cores lost none, but for the hung twin's one. |
| The same, on cores that two floods shared | Up to 3 were lost, and `TestALeaderThatStallsDoesNotCostAFollowersSeatATick` failed with one. We take the test's seat to have been starved, but did not trace it. |
| Three blocks of grace in the tests of a jam and a full firewall | **Weaker, and mended.** They allowed three ticks, and a closed round earns two. They now allow two, and then begin a term, in which they allow none. They pass. |
| The greedy liars played one chain, against the promise | **Weaker, and mended.** `TestGreedyLiarsStayWithinTheDerivedBound` is back with its three chains and a continuous one, against the unrounded sum. It passes. |
| `TestLiarsCannot…` on the real ledger | **Weaker, and not mended.** Liars who cost no block cannot test a limit on blocks. These now show only that a whole game ends rightly. The greedy liars and `dawdle` carry the bound. |
| `tick.pml` went | **Weaker, and not mended.** No model has the clock. Its simulation has controls that take rules out, but is not exhaustive. |
| `deaf-leader` passed unchanged | **It had lost its faults, and is mended.** `trunks` cut idle connections and `slow` slowed new ones, and links are neither. They now find the links, and fail if they cannot. |
| `TestFollowersOnThinLinks…` | **Weaker, and mended.** Its old links are back beside the new. It then failed, which is [bug 1141](bugs/bug-1140-short-bursts-kept-the-probes-down.md). |
| `full_blocks` became `game_moves` | Accepted. It was a lower limit that showed the load, and 31,800 is within 17 of all that the liars made. No upper limit changed. But these drills no longer press on the bound, and `dawdle` does. |
| `starved` starves three | Harder, and needed, since no tick waits for one starved replica. |
| Bug 701's test of a peer that waits for a processor | As strict. |
| Bugs 800, 803, 804 and 840 to 845 | They only add tests. |
| Bug 801 | As strict. The two times are still exact, and the control still takes out the whole rule. |
| Bug 860 | As strict. Its heir has a question that is cut short, repeats before and after the answer, and an answer's end with its block. |
| Bug 900 | As strict. The watcher waits as long as it did. |
| The validator's tests | As strict. Their types changed, and no check was dropped. The test of inboxes now says itself when to let an epoch go, so it no longer shows that they are bounded. |
| The three fuzzers leave out the new sections | As strict for the old fields. Nothing checks that the new sections have one encoding. |
| [The checker excuses epochs that are not yet rebuilt](checker-and-rebuilding.md) | Laxer, and accepted. The old rule asked for more than is promised. The excuse needs a fault, ends with the budget for absence, and leaves the lies' timers judged. |
| A window of 11, for 10, in `TestAnEpochIsPlayedByTheTermsUnderWhichItOpened` | As strict. The seat's absence of 30 still passes the new window. |
| The checker's `unsigned` passes over an amendment that no recorded client sent | Laxer for those two kinds alone, and accepted, since its model checks the council's signatures. |
| `Conn.receive` skips unknown frames without a bound | No seat can use that. Only validators read that way, and a replica resets a seat at any frame that it did not ask for. |

### The bound

| factor on the copies | hourly | continuous |
|---|---|---|
| 1, which is all that is derived | 626 | 684 |
| 1.2, as before | 631 | 689 |
| 1.5, as chosen | 639 | 697 |
| 1.6 | 642 | 700 |
| the greedy liars | 629 | 683 |

A larger factor is the safe way to err. But 1.5 is also the last tenth that fits 640, so 639 is no evidence for 640. The evidence is the 629.
The thirtieth that left `RequestBound` was 22 blocks on a sum of 674. The new sum is 23 higher, and 13 of those are the factor. So the margin over what is derived is now 16 blocks, against the hourly chain's 14.
We accept both figures as estimates. The docs called the row derived and the rounding slack, and now say which part is which.

We tried 24 more pairs of a plan and a chain, most with the pages rationed too. None beat the old plan on the reference chains. Blocks of 500 ms gave 852 of 934, and 640 seats gave 585 of 615 with one claim each and 732 of 815 with five.
The continuous figure has that chain's moves in one game, plus the 30 blocks until the close. No liars have played 19 games at once against it.

### What the deletion left

We read its diff in the seats' port, the seat, its wire, the leader, the probes and the peers' transport, and found no defence missing. These attacks held too, by reading:

- An empty head repeats only its own connection's last, under that connection's cipher. A first one fails to decode.
- A stream's roster begins afresh with each connection, and any failure to write a letter ends the connection.
- A report that differs at all is flooded at once. A replica's last report of who is present stands for 4 s, so repeats 500 ms apart make nobody absent.

The probes' backing off did not hold: [bug 1140](bugs/bug-1140-short-bursts-kept-the-probes-down.md).

## The changes that followed crowded cores

Someone who wrote none of them undid each, or read it. **The first five broke the rule that a failed fault test is not eased.**

| change | what became of it |
|---|---|
| `agree-small` judged `unstarved_wait_p50_s` | **Undone,** and the figure is deleted. `.ci/long` plays the file on real processes. `.ci/run` plays it on a simulated clock, with all its limits. |
| Four scenarios went [by ticks](drills-by-ticks.md), and their liars tried again | **Undone in the files,** which `.ci/long` plays by the real clock. `.ci/run` plays two with `--by-ticks`, which is lighter on a busy machine. So does `kestrel demo`. |
| TypeScript: 6 tests at once, a retried setup, a longer order, a doubled timeout | **Undone.** All 95 passed at a load average of 130. Only the end of `execFileSync` stays. They keep a real deadline of 3 s. |
| Seven of the validator's tests left the quick race | **Undone.** They are a job of `.ci/run`. |
| The amendments' model had 24 seeds, for 60 | **Undone** in both CI scripts. `tools/test` plays the first 24. The first floors were never committed, so these are scaled from the 24's. |

Of the scenarios that `1bacc1fe` had, only `starved`, `storm` and `worst` differed by more than a comment.

| change | verdict |
|---|---|
| `starved` starved three replicas | **It lost a fault,** since nothing then starved a leader alone. That file is back, and `starved-three` is the other. |
| The liars of `siege` begin 21 ticks early | **Another attack.** The old one cannot be made, since a seat has one claim in a round. `siege-at-last` has the old timing and every upper limit, and requires one claim of each liar. |
| The last lie has a tick to spare, or two on a continuous chain | **Weaker by that much of the wait, and kept.** Without it the lie came too late in two runs of four, and attacked nothing. `siege-at-last` has none. |
| `game_moves` for `full_blocks`, in `storm` and `worst` | Not restored. It was accepted above, and no liars of ours can fill 30 lanes now. |

For these a fault was planted in the system, and each test failed.

| test | the fault | verdict |
|---|---|---|
| `TestAForgerGetsNoSignatureThat…` | a replica ignores a retry's span | As strict. |
| `TestFailedOrdersInTwoDirectories…` | an old order is signed again with a new reference | As strict about money. It no longer reaches the replacing of an order that has no reference. |
| `TestAPaymentThatThePageCalledRefused…` | the page drops a repeat's reference | **Weaker, and mended.** The button's repeat could be the very same order, which its id alone would stop. Each repeat must differ again. |
| bug 283's two | the trains do not slow the clock | Stricter. |
| bug 1050's | heads do not name the previous record | Stricter: 3 blocks for 8. |
| bug 1051's two | code is not shared; pieces are not counted | New, and sound. |
| bug 1053's | announced terms are not copied | New, and sound. |

These were only read. Bug 1043's test now needs the first epoch of the new terms signed, and only its new case leaves the winners unchecked. Bug 1052's is new.
Bug 1125's check is still an exact equality, and takes the price from the checker's own model. No doctored record covers it.

**`TestWhoeverHoldsFourPathsAndBreaksTheFifth…` had lost its fault.** A backing had grown from 157 bytes to 189, so its attacker swallowed backings, and spent his five breaks before any answer was due. His limit is now the size of a backing again. Nobody else has checked that change, or the one to the page's test.

## A second reading of the intake's tests, and of packing

| change | verdict |
|---|---|
| Bug 1052's test names 32 epochs | As strict in memory, with the same 96 MiB for each. But epochs may now wait, and no test had a true chain meet the ceiling. That was [bug 1381](bugs/bug-1381-a-validator-waited-for-memory-that-could-not-come.md). |
| The sums of `kestrel params` | As strict, since they are still exact. We redid 207 s and 202 s by hand. Both assume commits of 500 ms. With commits of a second, which full blocks can cause, the 202 would be 218. |
| `anyheads` | As strict. It makes the same draws in the same order, and the agenda gets the same annals. |
| `share_test.go` | The prices are still exact. The test that downloads and strangers cannot fill the link now leaves out the loan, and the loan's own test allows one overfull sweep. **That is laxer,** and accepted, since it queues 4 ms. |
| `block_moves = 2048` in `ambush`, `ambush-small` and the search | As strict, since they play the chain that they did. But **no drill has a censor or a large dispute beside full blocks of the default size,** which is where [bug 1383](bugs/bug-1383-full-blocks-outlast-the-commit.md) lay. |
| `TestARefusalThatOutrunsItsBlockDoesNotHoldTheCall` | As strict. Only its call changed. |
| `TestCallersThatWaitForABlockLeaveThePlacesToOthers` | As strict. It held the kept connections to exactly half of the places. It now holds a crowd's to none, and has a lone user keep one. |
| `TestAValidatorHasNoOtherWayOutOfItsProcess` | As strict. The entropy coder reaches nothing. |

`tools/peerfaults/thin-link` **failed once** meanwhile, at a load average of 150: the wiped replica's gate opened, and it then stood at one height for 35 s. To find whether that was new, we ran it by turns with `9d7437e7`.
That was sound after 19, 17, 26 and 36 s, and this code after 30, 25 and 30. Both fill 79 to 88% of the link, with the same traffic, and the loan has no part in it. [Bug 1460](bugs/bug-1460-copies-of-an-append-filled-a-thin-link.md) has the likely cause.

## The lobbies

The tests that [bug 1500](bugs/bug-1500-tests-filled-the-lobbies-too-soon.md) changed were read by someone else. They gain only waits in their setup, and keep every assertion, size and deadline.

## A second reading of the scout's tests, and of streamed frames

These were read against their diffs, and run.

| change | verdict |
|---|---|
| `TestEveryRoutineHashesAlike` | Stricter: four settings for three, and up to 99 nodes for 64. It covers only the routines that the processor has. |
| `TestHashingLeavesTheUpperRegistersClear` | Stricter: every routine must be clean. |
| `TestAValidatorHasNoOtherWayOutOfItsProcess` | Sound. Its exception covers a whole file, which only maps, protects, advises on and unmaps anonymous memory. |
| the histories' tests | Stricter. The draws are the same, and a silent return to the interpreter now fails them. |
| the validator's test world | As strict. It takes the format from each epoch's terms. |
| `TestAGoldenClusterBecomesContinuousByOneAmendment` | As strict. It expects exactly the default edition. Neither entry had listed it. |
| `BenchmarkAContinuousChain` | It now times edition 2, so it says nothing of a stored chain. |
| bug 1280's test | New, and sound. It holds the encoding, and no test has a follower judge an installing epoch. |

With bug 1480, the tests that call `Fold` name the format, and `TestNoTheftAtAnyTraceLengthOrWidth` names edition 0. The replicas' continuous tests and the provider's decoys take their truth's format from the chain.
Their draws and assertions are the same. Continuous scenarios now play edition 2. Nobody else has checked these.

## A second reading of the storage's tests, and of the replica's parting

A star marks a test that failed when a fault was planted. The others were read.

| test | verdict |
|---|---|
| `expectKeys`* (no run is deleted) | It allows a pruned block's keys while its run lives, which is the design. It is still an exact equality. |
| `TestATableOfTheSameNameAndSize…`* (tables have no salt) | As strict. |
| `TestAPageThatWasIndexedWithoutItsPayees…` | Rightly deleted, since such an index is now built again. No other test's name has gone since `9d7437e7`. |
| the callers of `Withdrawals`, `Put` and `RunOn`; `TestAnOlderIndexIsBuiltAgain…`; the alerts' tests | As strict. Only calls and names changed, or a case was added. The table of ids changed no test. |
| `TestALargeBlockWaitsForOneFlushOfTheLog`, and its new neighbour* (the directory is not flushed) | Stricter, since its mark is gone. |
| `TestTheRunbookAsksForTheDiskThatTheConstantsNeed` | **Weaker, as the promise is.** The advised disk no longer holds 30 days of full blocks. The refusal of users stands in for that, and had [bug 1422](bugs/bug-1422-the-reserve-was-too-small-to-work-in.md). |
| `TestAReplicaSaysOnceThatItsEmptyDiskIsTooSmall` | As strict about the warning. It passes the old size, which no replica now uses. |
| the two tests of a barrier | Stricter, since the barrier is real. |
| the peers' listener; `TestReplicasComeBackWhileStrangersCall` | As strict. The 42 bytes match today's preauth, though nothing ties them to it. The listener's patience went from 0.8 to 2 s unlisted, and no assertion there is about time. |
| the two tests of heads; `TestASeatThatDoesNotReadHasOnePieceKeptForIt` | As strict. The last sums over every seat, and still requires a full buffer first. |
| `TestTheFirstEpochOfNewTermsKeepsItsForecast`* (the old rule) | Stricter about the wait. No case now has a slow upload, so nothing there comes near the latest block that is promised. |
| `swallowAnswers` | Its fault is back. We printed the frames: 43 backings of exactly its limit passed, the longer ones had over 2,000 bytes, and all five breaks were spent. |
| the wallet page's repeats | Stricter. Four different bodies must be answered, and the balances are still exact. |
| `defenders.sh hourly` | **Weaker, and mended.** The validators missed the first close, so the liar's true claim came before any defender was named. They now miss a close under the new terms, and only those epochs count. |

## A starved leader, full disks and streamed frames

These were read by someone who did not change them.

| test | verdict |
|---|---|
| `starved`: its floor on the gap between ticks falls from 900 ms to 300, and it gains `leader_frozen_s` | It had failed with 649 ms, on cores of its own. That floor required ticks to wait for the leader's own round, which they no longer do. The fault, the seed and every upper limit are the same, and `starved-three` keeps the 900. |
| `disks-nearly-full.sh`, `disks-fill-in-a-dispute.sh` | Each starts with more room, since the reserve that it probes has grown. The second still fills the disks until users are refused. Nothing now plays a game on a disk that something else has filled beyond the reserve. |
| `defenders.sh hourly` | Stricter: the liar's true claim must fall under the new terms. |
| the outside check's forged page | It still needs a refusal with no height, and takes `malformed` only where the epoch has no such page. |
| the provider's decoys, and the replica's continuous tests | They build their histories in the chain's own format. No assertion changed. |

## A crowd's turns, strides and incomplete records

Someone who did not make them read the fixes of bugs 1400 and 1402 to 1404. They edit no existing assertion and no scenario's file, but change what some of those meet. No scenario was run for this reading.

| test | verdict |
|---|---|
| the outside check's use of `kestrel check` | **Weaker, and mended** as [bug 1521](bugs/bug-1521-an-incomplete-record-passed.md). Nobody else has checked the mending. |
| drills | As strict. Only `kestrel load` marks a record as incomplete, and `kestrel check` fails if any answer is unjudged. |
| `rush`, `mob`, `burst`, `overload` | As strict. They set two turns, and their users try once. 1,024 callers may now wait to start, where 512 could, under the same limits on the p99. |
| other floods of the public port | As strict. On a replica of 6 to 15 cores the flood gets more turns than it did, and so do the users. |
| `exodus`, `exodus-small` | **The workload is kinder after a replica dies.** Users with their own connections spread over the survivors, and notice a lost reset in 3 s. The Go client does both, the TypeScript client only the first. No scenario now has such a crowd fall on one neighbour, as clients with `InOrder` would. |
| the two tests of `maxFresh` | As strict. They have one turn, so they still reach the bound. |
| tests that dial `InOrder` | As strict. Their stride is 1, in both clients. |
| `TestADownloadMovesToTheNewRecordIfTheOldStateHasGone` | It holds back one more part, so that it always meets its fault. The assertion is the same. |

## Overtaken forecasts, linted scripts and a quicker network

Someone who did not make them read these changes, and ran only the judge's case below.

| test | verdict |
|---|---|
| P76 of the outside check ([bug 1440](bugs/bug-1440-a-forecast-that-a-fault-overtakes.md)) | The old rule was wrong, since no forecast can know of a later fault. The new one closes the hole of the first attempt, but **was weaker in one case.** Ticks lost in one epoch's game excused the next epoch, even if that closed on time. A planted error of 40 blocks came out as 0. Its author mended that in `5104c8c7`, and it is now as strict. |
| `TestMostForecastsAreNearThoughTheClockStopsLater` | As strict. Each forecast from before the stop must now be exact. |
| the scripts that were edited for the linter | No workload, limit or check changed. A failed `mktemp` or `realpath` now ends a script that has `set -e`. `watch` still survives a replica that does not answer, and the two lists that gained quotes hold no spaces. |
| the liars who gather their claims (bug 1600) | Their timing changes, only where a `games_500` fault could not otherwise meet 500 games. No file, seed or limit does. |
| the liars who join (bug 1700), and the outside check's three new themes | Stricter. No rule or theme was taken out. |
| the loan to downloads | Stricter: it must reach 19.9% of the link, and still never overfill it. |
| `far-seat hung`, `gate` and `lone` | Stricter: 3,184 lies in place of 800. |
| the simulated network's wakeups | Packets arrive when they did. Goroutines wake in another order, so an old seed need not repeat its run. |
| the watch for a stopped clock | It names a stuck test later, once the others are idle. Such a test still cannot pass. |
| `tools/plant` | Its findings and its 60 seeds are the same. Go's time limit, which hid findings, is longer. |
| cached keys, bounds, roots and buffers | No assertion changed. |
| the tests of a guest's pace | Stricter, since they found and amend. `guesttest.Check` is weaker, as its entry says: it tries no pace. |
| the documents' figures | Stricter: both presets are checked. |
| the callers of `About`, `Claimant`, `ClaimedEnd`, `GameInputs`, `recall`, `shareOf` and `replaceKey` | Only calls changed. |

## The outside check's last copies, forged pages, cursors and references

Their author wrote the table. A second reader found P15, P25, P68 and the providers as strict, and five things weaker, which were then changed on its advice:

- A block may be given up only if every other copy was cut or deleted, and not merely in a file with a flipped bit.
- An outage may be blamed only for a window after it. The reader proposed `window` blocks, and we allow twice that, since the window counts only some ticks. Nobody else has read that.
- A rolling restart is no outage.
- Readers again go on from a bare height, half of the time.
- The test of a later format also has a release that died before it wrote its options.

The whole check on seed 2027 then failed because the theme `defended` adds seats, which its providers had not approved. It now approves them, as `amended` does.

| test | change |
|---|---|
| mending ([bug 2090](bugs/bug-2090-the-outside-check-demanded-blocks-that-it-had-destroyed.md)) | It gives up a block whose every copy it has destroyed, and P78 then goes by that replica's `keep_from`. The faults, their seeds and the time limit are the same. The chain `eighth` has one more theme, at its end. |
| P15 ([bug 2091](bugs/bug-2091-a-right-refusal-of-a-page-broke-p15.md)) | It goes by the epoch that the page names. So it passes `malformed` for a paid epoch with no withdrawal, and no longer for one that has some. |
| P24, P33 | Readers go on from either cursor of a page, and past a gap from the status's cursor in place of a height. New rules: both name one place, and none is refused. |
| P25, P68 | `reference_forgotten` passes in place of `reference_taken`, only if the other move may be forgotten before the order expires. A new rule: an order that was told `reference_taken` is never saved. |
| the providers | Where replicas prune they have a `trust_up_to`, and after an amendment they are restarted with its terms approved, so that they go on buying. New rules: they stop until then, and one still quotes in the last theme. |
| P83 | **Weaker, with the promise** ([bug 2013](bugs/bug-2013-old-images-with-no-flag.md)). Its stretch of quick payouts begins a window after the last mending in which three replicas had started again. That counts three that were not down at the same instant. New rules: nothing is confirmed early for a window after all five lose their power, and an outage is blamed only after one. |

## A lagging director, one core, and a second reading of `crash`

| test | change or verdict |
|---|---|
| drills' censors ([bug 2702](bugs/bug-2702-a-censor-noted-an-open-block.md)) | They take every block that they note, and more if the director lags by over a round. So the 7 s cases of `TestACensorTakesJustTheBlocksThatItNotesHoweverLateTheDirectorIs` are marked for bug 2561, for extra blocks alone. Budgets, patterns and limits are the same. Only their author has read this. |
| `TestARelayAsksAMajorityAlongAChainOfPeers`, and the script `hung-start` | They went with [the fix that they tested](bugs/bug-2701-a-carrier-chose-the-majority.md), and the test of bug 2178 has its mark again. |
| `flooded-link.sh` | It refuses to run on one core. `.ci/long` gives it more. Only its author has read this. |
| `crash` ([bug 1600](bugs/bug-1600-crash-had-too-few-games.md)), read by someone else | As strict. The change touches no scenario's file, and only holds the liars' splits until their claims are in. The floor of 500 moves in the recovery still decides whether the fault met its games. |
| `starved`, with a leader that makes every block a tick | **Not shown to catch it.** On two cores it missed only `wait_ticks`, with 56, and the true program missed that too, with 52. `starved-three` broke `slow_move` with that edit. |

## Cursors with zeros, and the package's load

Their author wrote the table, and nobody else has checked it yet.

| test | change |
|---|---|
| `TestHistoryPassesNoCursorOfAnotherHistorysBlocks` | It had come to allow any doubt of a bare cursor. A height must now be doubted exactly where a count of its own says so. It also holds `Feed` to both cursors of a page, but for [twins](cursors.md#what-no-replica-can-know). The seeds are the same. |
| `TestABareHeightThatNoLostHistoryCanHaveReachedIsGood` | It had come to allow any earlier block to go back to. It now asks for the exact `not_before`, and `TestABareHeightIsSentBackNoFurtherThanALostHistoryCanHaveBegun` for the exact block. |
| `TestEveryCursorOutlastsAnOutageThatLosesNothing` | A page's cursor may have zeros before its height. The bare height is tried as well. |
| `TestACursorOfUndoneBlocksIsRefusedForGood` | Stricter: a page's own `cursor` must be refused too, with or without a flag. |
| the marked tests of bugs 2020, 2239 and 2464 | The first also tries twins. The others pass, and are unmarked. That of 2239 reads `not_before`, as the clients now do, and that of 2464 has a custom guest, as the bug did. |
| `sdk/test/devnet.test.js` | 24 run at once again ([bug 2466](bugs/bug-2466-tests-shared-one-thread.md)). |

## Bugs 2621 and 2622

| test | change |
|---|---|
| `TestAGuestGetsNoDataUnlessSomeoneStatesThatItMay` | Its guest got `no_data` by a guess. It must now be refused, and gets that with `--no-call-data`. The outside check gives `picky` that flag too. |
| `TestWithdrawalsInAShortfallLeaveRoomForTheRepair` | Under contract 0 on an hourly chain, the one place that it required was too little for a deposit. It now requires exactly a deposit's room there, and one place under contract 1. |
| `TestTheLastPlaceIsKeptWhileAnotherShortfallMayFollow` | It had come to ask only the gate. It now builds a block through a pool that is wired as the leader's is. |

## The mark of bug 2561

| test | change |
|---|---|
| `expectExactCensorship` | Stricter: at a lag of 7 s the mark also excused fewer than 5 censored blocks. It now excuses only more. |

## The golden clusters, and bugs 3480 and 3481

The golden tests that amend a chain spend their time in the notice and in several windows, of blocks of 100 ms. One took 130 s beside the same test at `56caa359`, which took 131 s. Six at once on three shared cores took 214 to 237 s.

| test | change |
|---|---|
| every golden cluster | The limit that ends a stuck test is 15 minutes, and not 5. No promise rests on it. |
| `TestGoldenClustersFinishTheirDisputes` | It waits for each daemon to be ready at the end, where it asked once, with a limit of 2 s. That had failed once on starved cores. |
| `TestReplaysCostNoMemoryForEachPendingEpoch` | It cuts its cache to the former 1,024 stretches, so that its first epochs still fill that. |
| `sdk/test/kernel.test.js`, and the wallet page's call | An estimated allowance was at least 16,384. The first now wants a quarter to a half more than the dry run's, and the second takes four digits too. |

## The move of a stored chain to edition 5

`TestUpgradeOfAChainThatTheLastReleaseFoundedLeadsToTheNewestEdition` failed in its new last part, for three mistakes of its own. It expected an hourly chain of `fb3032d8` to have edition 4, where that has 0.
It expected `propose` to refuse a short window that it now lengthens, so it now checks both that and the refusal of a short one that is typed. And it left out the runbook's step in which a provider approves the new terms.
Its limit for a hang went from 8 to 15 minutes, since it takes 3 on three cores.

## Tests that failed now and then

[Their entry](tests-that-failed-now-and-then.md) has the causes.

| test | change |
|---|---|
| `TestADiskThatHangsLeavesThePortOpen` | Its 100 calls of each kind had come to outnumber the port's places. The callers' own host now checks beside 90 of each kind, which is 3,960, and a second host beside 100. |
| `TestAProviderStopsAtALossInAnEpochThatIsStillOpen` | Its chain's window is 3,000 and its absence budget 1,500, where they were 30 and 10. The provider must not buy at or after the sale's height, where it was not to buy with any exposure. |
| `TestTheWalletOrdersAWithdrawalAgainThatExpiredBehindAnother` | A move lasts 600 blocks and not 100, and the test waits for 302 and not 52. It no longer requires the page to hear the ledger every 5 s. |
| the golden tests that deposit cents until an amendment takes effect | A deposit is made again if it failed only because the watcher was late. They no longer require the watcher to be on time for every one. |
| `sdk/test/devnet.test.js` | Four tests that stop no replica have orders of 25 s and not 3 s, so the one that raises its tip no longer lengthens its own. No assertion changed. |
| `TestAFeeFromKestrelIsCountedOnce` | It wanted a withdrawal to be "accepted", which the command does not say of one that is paid already. It now waits, and wants it paid. |
| `sdk/test/errors.test.js` | Probes get a sound answer, and do not count among the four tries. A call that is answered promptly has none. |

## A second reading of the tests that changed with drains and offers

The reader changed none of these at first. Where a verdict rests on a bug that was put back, that was its author's run.

| test | verdict |
|---|---|
| `TestAFeeFromKestrelIsCountedOnce` | **Weaker, and mended.** It is about a refill that is under way, and votes pay that in the block that saves it. Waiting for the payout only hid that the chain had changed under it. It now has an hourly chain, and its old assertions. |
| the golden tests that deposit cents | **Weaker, and partly mended.** Their excuse of "catching up" also covered a watcher that starts over from a recorded state, which an amendment must not cause. It now covers only one that is behind. They still do not require a prompt watcher, and they play no fault. The narrower excuse has not been run. |
| `TestADiskThatHangsLeavesThePortOpen` | As strict. The old one asked for more than [the limits](../docs/api/limits.md) promise. Its own host still checks beside more calls than when it was written, and the second host is new. |
| `TestAProviderStopsAtALossInAnEpochThatIsStillOpen` | Stricter, since an overdue claim can no longer stand in for the stop. |
| `TestTheWalletOrdersAWithdrawalAgainThatExpiredBehindAnother` | As strict. The order still expires, and it fails with its bug put back. |
| `sdk/test/devnet.test.js` | As strict. The two tests that are about expiry, one of which pauses and kills replicas, keep orders of 3 s. |
| `sdk/test/errors.test.js` | As strict. Every case still gets four bad answers, which probes can no longer use up. |
| `TestARestartOfEveryReplicaDoesNotRefillTheBuckets` | Stricter. It has lost its mark, makes the same comparison, and has two more cases. The first run lasts one period longer, so a restart within that period of a spending still refills that much. |
| `TestAnAmendmentBesideAHoldoutOnlySlowsTraffic` | Stricter. It has only lost its mark. |
| `client/testdata/once.json` | Stricter. All 49 cases are there unchanged, and TypeScript now decides more of them. |
| the rehearsal's test, `thin_test.go`, and the helpers that took the genesis's `trace_bits` | As strict. They gained a step, a name, or each epoch's own length. |
| stand-in seats vote on a chain's first offer | As strict. Drills with liars are as they were. Others lose a late first epoch that the drill itself caused. |
| the load's calls under the kernel | Stricter. They now execute the steps that a scenario states. |
| the mix does not wait for the deployment | As strict. Calls are still timed from when they are due. The first second's moves no longer come in one burst, so figures for the first minute do not compare with earlier ones. |
| `tools/repro/bounded-to-kernel.sh` | Stricter. The validator is now wiped before it has won. |
| `tools/repro/runbook.sh` and `lib.sh` | As strict. They start more nodes, and pass no flag twice. |
| `TestNoStrangerWritesAReceipt`, the explorer's test, and the watcher that is cut off | As strict. Each gets back a premise that votes or a new field had removed. |
| `TestAScriptsOverdraftIsNotSent` and `TestArgumentsAndKeysAreReadAsPeopleSaveThem` | As strict. They want a payout where they wanted a verdict, and the file with an address is refused by a command that signs. |

## The tests that CI leaves out

[Their entry](the-tests-that-ci-leaves-out.md) has the causes.

| test | change |
|---|---|
| `found` in `tools/repro/lib.sh`, and `startDevnet` in `scenarios` | They leave out a default flag that their caller gives. The values are as before. |
| `tools/repro/runbook.sh` | Stricter. It starts all that `init` prints, which now includes the twin, a third beacon and the witnesses, and the twin must be ready. |
| `TestAScriptsOverdraftIsNotSent`, `TestArgumentsAndKeysAreReadAsPeopleSaveThem` | They wait until a withdrawal is paid, where they wanted it accepted and unpaid. The second now tries to sign with a file that holds an address, since `key show` reads such files for signers. |
| `TestNoStrangerWritesAReceipt` | It kills the validator, so that the epoch is unconfirmed while the stranger says that it is confirmed. |
| `TestTheExplorerFindsWhatItShowsAndNamesNodesThatServeIt` | Its chain is hourly, since it measures a claim's row, and an epoch that votes settle has none. |
| `TestAWatcherThatIsCutOffGivesNoAnswerAndWaitsInNoTurn` | Its request for a feed names a key, and no application. |
| `TestAContinuousChainChangesItsGuestAndPaysADefenderWhileUsersWithdraw` | It installs the kernel, since the built-in guest cannot follow one. |
| `TestThePageMakesAPaymentThoughAnEqualOneWasRefusedLongAgo` | Once the first order is pruned, it expects the page's warning, and ticks the box. |
| `TestNoEndorsementThatFalseHeadsDrawConfirmsALie` | It names edition 4, which has endorsements. Its window is 200, and not 1,000, so that it can wait out the outage before it replays signatures. The true one must still confirm before the claim's window ends, which it now checks by heights. |
| `TestTheWorstAttackAtTheReferenceConstants` | A wait of exactly 547 blocks is marked as bug 4060. |

A second reader read these, and ran none. The verdicts on the first six rows are in the section before.

- The test of endorsements is stricter. The replayed signatures now come when an agreement could be taken, and the true one must still beat the window.
- The page's test keeps its last assertion, and also wants the warning.
- The mark of bug 4060 excuses that one wait alone. Any other that is too short or too long still fails.
- The amendment's test keeps every assertion, and still installs an image. That is now the guest which the chain had, so only other tests, such as `amend-kernel`, show a different one taking over.

The second reader's own two edits had a third. `TestAFeeFromKestrelIsCountedOnce` has its first assertions again, on a chain where the refill is still under way.
The golden deposits try again only on five messages that say the watcher is behind, and fail on any other. They no longer show that a watcher is prompt, which was never their subject.

## The load's start and its steps, and two parts of the outside check

[The load](what-the-kernel-did-to-the-load.md) now executes the steps that a scenario names, and sends the mix on time from its first second. A second reader found both as strict. A figure for the first minute does not compare with earlier ones.
[The outside check's](the-whole-check-on-edition-5.md) scripted user and its theme `last_copies` no longer depend on luck. Each had a second reader, whose corrections are in.

## After `727021fe`: awaited seats, and the other fixes

Each second reader was a model that had not written the change. They read, and ran no drill.

| test | the change | the second reader |
|---|---|---|
| `broken-seats-small` and `broken-seats` | Five limits of each assumed that a slow seat is passed over. [They now follow the new rule](awaited-seats.md). `dead-seats` and its small form keep all the old limits, without the slow seats. | As strict as the rule allows, but for two bands, which were then tightened: 22 s from 75 s, and a p99 of 440 s from 930 s. The large drill has never been played with its new limits. |
| `outvote-control` | Votes alone can no longer rob a seat that is away, so its liars claim too. | **Weaker, and not yet mended.** Its lie wins by a game, so it no longer shows that a theft by votes alone is caught, and it rests on a race of half a block. One liar should claim the truth until the seat is passed over, and the rest then only vote. |
| The siege that must rob a seat | "Loses a window" became two windows. | **Not shown to be tight.** By the rule, just over one is enough. |
| The gate's simulated shell | It has the new messages. | It had become weaker, since a gate that doubted a sound disk failed nothing. That check is back. |
| The upgrade tests | They start from `727021fe`, and also found the default chain. | As strict, but nothing now rolls from `fb3032d8`, which is no longer promised. |
| The payout's results and record | A record that cannot be written now stops the run before it sends. | None is less strict. |
| The checker's rule `second_window` | It excuses a seat once for each epoch that a game wins. | As strict. No test has the boundary: they still pass if one excuse lasts for ever. |
| The pool's twin | It counts the steps that are saved for a waiting call. | As strict. It fails with the old line put back. |
| Four tests of paying once | Their orders last 10 s, and not 3 s. | As strict, since each wait grew with that. |
| TypeScript's tests of providers and of pruning | They no longer race a real clock. | As strict for their subjects. The test of dear providers has no real one, and that of pruning would not notice pauses that grow. |
| The test of a late seat | Its load only makes ticks. | As strict for today's rule. No test now sees `no veto` on the page. |
| TypeScript's test of bug 5480 | Its ledger shows its floor by refusing `History`, and `reference_blocks` no longer matches that. The assertions are the same. | It has had none. |
