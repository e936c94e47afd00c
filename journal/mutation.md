# Finding the tests that cannot fail

**The problem.** A reviewer made 95 small wrong edits to the rules by hand, and 18 of them passed `go test ./...`
together. One paid a page twice, and one let a lie win. Adding 18 tests would leave the next 18 unfound, so the search
had to become a command.

## The tool

| option | why not, or why |
|---|---|
| Go's mutation tools (gremlins, go-mutesting, ooze) | Not tried. We wanted edits like the reviewer's (a dropped undo step, another field, another reason), a second package's tests for one package's edits, and a list of explained survivors that outlives a move to other folders. As far as we know, none of them has all three. |
| **`go/ast`, `go/types` and `go test -overlay`** | About 900 lines, no dependency, and the tree is never written to. |

- **An edit is named by its function and its line's text,** not by a position. The list then survives moves, and an
  explanation lapses exactly when its line changes. An explanation that is no longer needed fails the run too, or the
  list would only grow.
- **A dropped statement is wrapped in `if false`,** and a forced condition keeps the old one after `true ||`. Otherwise
  Go refuses the unused variables, and the edit is never tried. About 4% of edits still do not compile.
- **An endless loop is stopped by processor time.** A limit on the clock would count a harmless edit as caught whenever
  the machine was busy, and hide it.
- **Each run has a build cache of its own,** which it deletes. It grew by about 2 MB for each edit of the judge.
- An edit costs about 4 core-seconds, nearly all in tests, and a survivor costs its whole suite. So a full run takes
  hours of processor time, and is not part of `.ci/run`. Run it on a package after changing that package.

## What it found

The game, the judge, its formats and its trees were run as they stood, after the reviewer's 18 tests had been added. For `chain` and
the ledger new tests were written first, from reading the code, so their "first run" came after that work.

| package | edits that compile | survived the first run | survive now, all explained |
|---|---|---|---|
| judge | 1,000 | 67 | 48 |
| trace | 725 | 88 | 24 |
| merkle | 269 | 35 | 4 |
| ledger, without the leader's lane | 1,421 | 66 | 35 |
| chain | about 1,350 | 134 | 49, and the edits of three functions that size buffers |
| game | 977 | 138 | 45 |

The ones that mattered:

- **A false start state could pass the judge** at every leaf of the first frame but the first, if one `ok &&` was
  dropped from a loop. The only test of a false start used leaf 0, where that loop does nothing.
- **An inbox proof padded with a sibling** was not tested, so a leaf could have had many witnesses.
- **A store's low five offset bits were never needed,** because every test stored through an aligned base. A wrong
  operand there makes a true step unprovable, which loses the game.
- **Nothing near `SealWithPage` noticed where a page lay.** The ledger's tests made their seals with the function that
  they were testing. Only tests with a real guest, in other packages, would have failed.
- **A refused withdrawal could use up the free one,** and a refused move be remembered as applied, until the end of its
  block. The tests compared states only between blocks, after the draft had been undone.
- **A snapshot of 3 million accounts would have been refused** if a balance were taken to be 9 bytes, and no small one
  would. There is now a snapshot in which each list in turn is most of the bytes.

## Twins, not cases

The checker already had a second model of the ledger, but it saw only blocks that the ledger had accepted, in drills.
`internal/lab/check/twin_test.go` now offers both the same random moves, most of them illegal, with amounts and expiries drawn
at the edges, and compares every answer, balance, seat and timer. A third model inside the ledger's own tests was
considered and left out: every change of the rules would have had to be made three times.

Writing that test showed that the *model* was wrong. It charged an unstake's fee before returning the stake, where the
ledger lets a validator with an empty account leave, so a sound run could have been called broken.

**Two wrong guesses.** The first version of that test found no difference while it paid only 51 withdrawals in 3,600
blocks: three rival claims that nobody split never ended a game. It fails if the games do not get far enough. And eight edits to the start
of a claim's last span were first explained as harmless, since spans start on frames. On a trace of 2^10 or 2^11 leaves
that span is half a frame, and four of them refuse every claim. Writing the reason down is what showed it to be false.

## The run on the finished code

Bids, buys, typed hashes and the mirror came after the runs above, so every package was run again in full. The edited
packages were those of 764ad2e, and are the same in b2c913b. Each was run in ten shards on machines of 8 cores, and again if it needed new tests or reasons.
The last run of each left nothing unexplained and no stale line.

| package | edits that compile | survive, all explained | tests as of |
|---|---|---|---|
| judge | 996 | 48 | 764ad2e |
| merkle | 269 | 4 | 764ad2e |
| wire | 97 | 0 | 764ad2e |
| trace | 693 | 23 | 867e34e |
| chain | 1,618 | 171 | 867e34e |
| ledger | 1,926 | 62 | 867e34e |
| game | 1,198 | 68 | 867e34e |
| pool | 656 | 34 | 867e34e |
| door | 299 | 13 | b2c913b |
| pull | 611 | 9 | b2c913b |
| all | 8,363 | 432 | |

No survivor showed a fault in the code. Most of `chain`'s only change the size of a buffer, or loosen the first check on a list's length.
The new gaps were in the newest code:

- **The game had 65 unexplained survivors,** all but two in the mirror. No test gave it leaves that do not join, a timer ahead of the clock, or a
  leaf with children. Nothing held the size of its nodes either, though the limit on a chain's claims rests on that.
- **The pool had 38.** No test had two pages waiting, and few rules of the users' lane were tested where they meet.
  `pool/twin_test.go` now compares the lane with one plain list, on chains that are short of both slots and steps. It was
  written from the code, so it notices a change, but would not notice a rule that was wrong from the start. With two small tests it caught 21.
  Four more needed a test each, and the other 13 change no block.
- **A block with a move of an unknown kind** could have been decoded.

The packages used to be tried one after another, and a shard left most cores idle while it ran the tests with no edit, or waited for its last
survivor. They now share the cores.

`door` and `pull` have since been replaced.

## The shell

**The problem.** A second reviewer made 88 wrong edits by hand, mostly outside the rules. 21 passed every test, and 4 more were caught only by luck.
The seats' port, the validator and the provider were then written anew, which might have removed those gaps or moved them.

**The edits by hand.** Four have no heir: the validator makes no survey, has no pacer and follows no one replica, and a provider sends no buys.
The other 21 were made again at dc998e5, three of them in two places, and tried against the tests of their own package and its nearest users.

| of the 24 edits | | |
|---|---|---|
| caught | 7 | among them an unchecked inbox, a skipped rehearsal, four about the round's clock and phases, and a question that keeps its core |
| caught by luck | 2 | an entry acknowledged before its write, and a refusal sent before the commit |
| passed | 15 | among them a cold exit that ignores the nonces, a `Send` that signs a second order, and an old turn's question that keeps its place for ever |

Each of those 17 now fails a test of its own, which was seen to fail. None of these tests needs a race to be won. They stop a write half-way,
take over the seats' loop for one round of a false clock, or index a block from inside a read.

**The edits by machine.** All but the strategy are samples (`-sample`), so each share is uncertain by up to ten points. The first run was at dc998e5, with each package's own tests alone.
Its survivors were then tried again with the new tests, and for `round`, `seat` and `seatwire` with their users' tests too, which accounts for part of the fall.

| package | edits tried that compile | survived the first run | survive now |
|---|---|---|---|
| strategy, in full | 116 | 51 | 0 |
| round | 393 | 70 | 18 |
| seatwire | 117 | 49 | 17 |
| seat | 117 | 71 | 29 |
| seatport | 115 | 50 | 42 |
| consensus | 195 | 88 | 73 |
| daemon, all of it | 115 | 36 | 34 |
| client | 118 | 53 | 37 |
| validator | 99 | 46 | 42 |

No survivor that was read, as nearly all were, showed a fault in the code. Those that remain are not explained one by one. Many change a size, a timeout, a socket's option, a log line or a metric. Others
are real gaps, in handling errors above all. The tests of the replica, the commands and the drills were not run on them, and would catch some. The gaps that mattered, and now have tests:

- **A copy of a gate's first round of reports could count as its second,** and a cold goal could take the last peer's term for the highest.
- **Nothing said which questions begin a turn.** A seat passes all questions from before a beginning, so a false one would lose honest answers.
- **The bytes of one sweep could count in every later one,** which stops the round's clock for good.
- **A question about another history could raise a doubt,** and a second doubt ends the validator.
- **The client's tests never met a pruned replica, a replica of another chain, or one that falls silent** after it has answered.

**The rules' lists had fallen behind.** 62 of their 269 lines named edits that no longer exist, all in `chain`, the ledger and the pool, and were removed. The 203 others that name one edit were tried, and all still survive.
The code that is new since has survivors that no list explains, so the command failed on these four packages until they were [run in full](#the-lists-made-whole-again):

| sample | edits that compile | survive, explained | survive, unexplained |
|---|---|---|---|
| ledger | 193 | 0 | 19 |
| pool | 99 | 0 | 13 |
| chain | 96 | 10 | 6 |
| game | 96 | 7 | 1 |

Those figures are from before the tests that they led to. A move's id could leave out the whole move, unless it was a payment or a withdrawal. Nothing counted
the slots that sales may take first. `Draft.Full` had no caller, and is gone.

**A wrong guess.** One edit by hand seemed to be caught, but by a test that had nothing to do with it. That test failed 5 runs in 150 with no edit:
the index of a state took no time to fetch, so the slow parts that it lists could get ahead of the inboxes on every connection. Always read which test it was that failed.

## The lists made whole again

Every edit of the nine packages was tried again, and the command exited 0 on each. The first four took 22 minutes together, on what others left of 24 cores.

| package | edits that compile | survive, all explained | run at |
|---|---|---|---|
| game | 1,122 | 52 | 158dfe5 |
| ledger | 2,411 | 83 | 158dfe5 |
| chain | 1,922 | 104 | 158dfe5 |
| pool | 880 | 35 | 158dfe5 |
| judge | 996 | 48 | a213a99 |
| strategy | 116 | 0 | a213a99 |
| trace | 695 | 23 | fd3a923 |
| wire | 97 | 0 | fd3a923 |
| merkle | 276 | 4 | fd3a923, with a test of `Frontier.Graft` |

No survivor showed a fault in the code. 46 edits that had passed the tests now fail one: 34 in the pool, 9 in the ledger, 2 in `merkle` and 1 in `chain`.

- **A bid that lost to another bid for the same move could be left waiting,** or be told "duplicate" with no height. Its sender would not know that the move was saved.
- **Nothing held a rekey that becomes free** to being served once, at no cost, and one to a seat. The test of the lane's totals now has rekeys, and looks at the queues too.
- **The pool's twin had no sales,** so most of the rule for which of them go first could be changed.
- **A key with no account could count as seated** in the ledger's own tests and the checker's.

**The edits by hand** were made again at a213a99, 21 of them in 25 forms, and each test that failed was run with no edit too. 24 were caught, one of them by an assertion in `round`.
**The other had come back:** a replica could adopt a peer's snapshot without saving it. The replica in that test fetches every block, so it could replay them after the power cut, and needed no snapshot.
The test now also has one that cannot, and at 0f5264e all 25 were caught. So a wrong edit that was once caught needs trying again when the code around it changes.

**What is left.** The shell was not sampled again, and has no lists. `chain` explains every edit of three functions that size buffers, by the function and not one by one.

## A sample of the hearing

196 of the 1,139 edits to `pool`, `round`, `seat` and `turn` were tried against the package's own tests. 148 were caught, 46 survived, and 2 did not compile. Reading the survivors showed no fault in the code.
But no test there had a seat play with another key than its own, a move come before any call, or a pass send the next turn to a twin. `edges_test.go` has twelve tests for such gaps. They pass, and have not been run against the edits.

The tool also ends tests by the clock, so on a very crowded machine a catch may be false. A sample of the ledger's and `chain`'s new rules was begun on such a machine, and was stopped with no result.
23 lines of the ledger's list name edits that no longer exist, so the command fails on that package.

## Review of changed fault tests

Two changes had made a check weaker, and both are mended.

- Two of the checker's tests had `expired` in place of `busy`, once `busy` needed an excuse. One of them then required that a move could be
  applied *and* be told on a later attempt that it had expired. But a wallet signs anew on that answer, and would pay twice. The test
  uses `busy` again, and the checker now reports that case as `refusal_applied`.
- All stuffing stopped once the last epoch was paid, so a load that had not fitted its epochs finished in peace. Only stuffing with a `tip` or with `accounts`
  stops now, since a load that it outbids would never end.
