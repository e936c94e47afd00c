# A load and a checker for tens of millions of moves

## The problem

The target became 10,000 and 20,000 mixed moves a second for half an hour, with the checker on: 18 and 36 million moves. The largest run until then had 3 million.
Nothing was measured at that size with the old code. These figures are from the sizes of its types.

| part | what it kept for each move | at 36 million |
|---|---|---|
| the load wrote its whole script first | about 200 bytes | 7 GB |
| the record's files | about 480 bytes | 17 GB |
| the checker read them whole, and then decoded and indexed all | about 1,300 bytes | 47 GB, and twice that for the collector |
| it compared a map of every changed balance after each epoch | | 900 passes over 3 million entries |

Every measurement below is one run on a shared machine with a load average of 75 to 300, where a signature took about twice its usual time. Use the ratios.

## The mix

It has the shares, the skew and the amounts of the stress test that set the target, so that the figures can be compared. Amounts matter, since [the guard](../docs/guard.md) weighs them: a mean of $50 in place of $5 adds about three bits to a move that is not at its floor.
Its calls go to the loop, which uses up its 1,000 steps and fails. So `calls_failed` counts them.

**Moves are drawn as they fall due.** The next time is the least of the remaining uniform times, so a phase has exactly its count. The mixer keeps no balances, and under 0.1% of withdrawals were rejected, mostly the overdrafts that the script adds.

**An open loop needs a bound.** If the ledger falls behind, the choices are to queue without end, to slow down, or to drop. The first fills memory. The second hides the stall, and turns half an hour into eight at the old rate.
So moves are shed once 15 s of them wait, and count as never saved. A starved run shed a quarter of its moves, ended on time, and failed its limits.

**The figures are of the worst minute.** `save_p99_ms` is of withdrawals alone, and the old guard starved all but those. So `move_save_p99_ms` covers every kind.
The rate is tried from every block, since fixed minutes would halve a stall that lay across two. The scenarios offer 1% over their limits, since a minute's count varies.

### What the load costs

| change | the drill's process, µs a move | over the leader's |
|---|---|---|
| as first written | 190 | 2.0 |
| nonces from a table, and no goroutine or timer for each move | 126 | 1.6 |

The two were not measured apart. Signing was 28% of the first profile and 5% of the second, and a benchmark has it at 43 µs against 4.7. Goroutines were about 11%.
Signatures that share a nonce give the key away, which costs nothing for keys that follow from a public seed. A verifier does the same work on them.

What is left is flat: the stand-ins' history (22%), their 199 connections (17%, at any rate of moves), the batches and their record (10%), and following blocks (7%).
The stand-ins need a history only when somebody claims, so it could be made lazily. That is not done.

## The record

Batches and blocks are compressed with Snappy, each as one event, and a reader can leave them on disk. With S2, its near twin, which the linter then refused as deprecated, that gave 250 bytes a move, or 9 GB. A format of its own for batches would have given about 350, by arithmetic, with more code.

## The checker

| option | why not |
|---|---|
| check as the run goes | It would take cores from the run that it times. |
| rewrite each rule as one stream | The rules look backwards and forwards freely, and their plainness is the point. |
| sample the signatures | A forged move is rare by nature. |
| keep outlines, and make passes | chosen |

An outline is a block without its users' entries. Most rules need no more. The model, the audit and the index each read the whole blocks again, which other cores decode ahead.
Every record goes this way, so the tests of small ones cover it. The index of moves has no pointers, and the banks are arrays. The calls now run beside the histories, and their end states must agree.

A record of 1.83 million moves and 3 million accounts took 230 s of processor time and 1.7 GB. Signatures were 36%, and histories about 25%. The longest serial part was under 5%.
A whole `sustained-holdout`, of 18.2 million moves, left a record of 4.6 GB. Checking it took 4.7 minutes on 12 shared cores, 30 minutes of processor time, and 8 GB. Nothing was measured at 36 million.

## The scenario of assets

It was played once on eight cores of its own, without its liar and its last 22 s, since the lie needs ten more minutes. It kept its limits, and paid 336,382 withdrawals in 401 assets, 56% of them in the block that saved them.

| from request to payout, s | median | p99 |
|---|---|---|
| 1,000 withdrawals a second, and the first 8 s of the run on one asset | 1.8 | 4.2 |
| that run, at 4,900 a second, with the leader killed | 3.1 | 4.4 |
| the listing | 1.2 | 2.2 |
| the wipe | 1.4 | 7.9 |
| afterwards | 1.2 | 2.2 |

No run with dollars alone was made beside it. Its limits are those of `broken-seats`.

## What it checks of the new rules

| rules | who wrote the model | against the ledger | planted errors |
|---|---|---|---|
| assets | from the page, before the ledger had them | 120 seeds of random moves, before sales were added, and 8 since | 6 in the model, 11 in the audit |
| the guard | its author. It was then read against the page, rule by rule | 6 seeds, with calls large enough to empty the bucket | 5 |
| appendices | its author, and likewise | its author's test | 6 |

With no honest validator, a `wrong_asset` lie won, and the checker reported `false_claim`.
No difference was found between a page, a model and the ledger. Reading found one stale sentence, on the bucket from which an open message draws.
The first random test of assets agreed too easily: deposits and top-ups kept every escrow full, and only 4 blocks of 1,800 paid one asset and owed another. Its counts showed that, and it now keeps them short.

## What went wrong

- Two drills with 200 seats each, on three cores, saved nothing after four minutes. They sent 300 moves a second with no gateways. One such drill with gateways ran to its end. The stall was put down to starvation, and not traced.
- `assets` at idle priority had seven changes of leader, and at last a ledger that stood still. It paid in 401 assets and broke no rule of the checker's, but says nothing about waits.
- `kestrel attack` ignored `--epoch` on a continuous chain, and took whichever epoch was open once it had caught up (bug 3720). A test that raced it hung in half of its runs, and has since passed six of six.
- In the first full `sustained-holdout` the drill's process held 12 GB, since it keeps ten epochs' histories and let its heap grow fivefold. With the mix it now lets it grow by 150%.
- The small scenarios were first put in CI as drills by ticks. With two on one shared core, the mix sent nothing for two minutes. The first guess was a storm of connections, and a limit on calls changed nothing.
  A dump showed the first move still making the table of nonces, which is now made before the run. Both drills then broke `deadline` in seconds, since a drill excuses no starvation that it causes itself. So CI plays them on the simulated clock.
