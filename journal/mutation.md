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

**Not covered.** The code that does the input and output at both ends of the door, `seatport` and `seat`, is not edited. An edit of `pull` can be caught by `seatport`'s tests, which
use real clocks, so on a busy machine such a catch may be chance.

## Review of changed fault tests

Two changes had made a check weaker, and both are mended.

- Two of the checker's tests had `expired` in place of `busy`, once `busy` needed an excuse. One of them then required that a move could be
  applied *and* be told on a later attempt that it had expired. But a wallet signs anew on that answer, and would pay twice. The test
  uses `busy` again, and the checker now reports that case as `refusal_applied`.
- All stuffing stopped once the last epoch was paid, so a load that had not fitted its epochs finished in peace. Only stuffing with a `tip` or with `accounts`
  stops now, since a load that it outbids would never end.
