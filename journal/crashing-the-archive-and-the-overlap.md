# Crashing the packed archive and the overlapped block

Two changes could lose saved data or give a wrong answer: [the packed archive](moves-stored-once.md) with [its filters](filters-for-references.md), and [executing a large block while it commits](pipeline.md). Someone who wrote neither read both, and ran the faults below on three crowded cores.

**No loss, wrong answer or deadlock was found. Two changed tests had become weaker, and are mended.**

## The archive

| what was tried | result |
|---|---|
| Three replicas of `fb3032d8` saved 7,576 requests, half with references and half with tags. We kept 3,756 events of 43 feeds in both orders, those accounts' withdrawals, and 200 moves | This is the baseline for the next five rows. |
| One replica was upgraded, and killed 14 times between 0.1 and 1.7 s after its start | It answered `unavailable` or rightly. Afterwards every old field was equal but the cursors, which an earlier change made longer. |
| A backup of the old program was restored under the new. The new one then added packed blocks to that backup, which was restored too | Equal. |
| An old replica was wiped beside two new ones, and later a new one was | Equal. |
| 40 bits were flipped in the blocks of each of two running replicas, one packed and one not | Equal. |
| Three payments were repeated by their references, long after their moves had expired | None was made again. |
| A rolling upgrade at 150 requests a second, 90% with references, with two wipes during it | The old checker found no fault in 10,530 payouts. The drill itself failed, since our scenario asked the old program to audit archives that it cannot open. |
| `TestNoReferenceIsDeniedWhileTheIndexIsRebuiltMergedPrunedOrCutShort` asks during a rebuild from the newest block down, and cuts the power at each table | It passes, and fails if a lookup forgets that the index is incomplete. The earlier test of an upgrade had no snapshot, and so replayed every block. |

**The first start.** `Keep` indexed unpacked blocks in memory. Each row is one run, in processor time, which includes the merger.

| blocks | took | so |
|---|---|---|
| 173 with 20,000 moves each | 22 s | 6.4 µs a move |
| 60,000 with 20 moves each, all with references | 37 s | 0.6 ms a block |

The first run was cut off by its own time limit, with 200 blocks to do. `Keep` rests for half as long as it works, so that is about 100,000 moves a second, or 20 minutes for 30 days of small blocks. Both are derived. The replica votes meanwhile.

Not tried: filters beyond their 512 MiB, which was only read; rot aimed at postings, which the tests that damage each file of the index cover; a full or hung disk during a large merge.

## The overlap

Few tests have a block of over 8,192 messages, so a temporary build held three blocks in four, whatever their size. It undid a quarter of those at their commit, and hashed the ledger's whole snapshot after each block.
That compares the leader's kept draft with the followers' results, also in what no header covers.

| what was tried | result |
|---|---|
| That build played `assets-small`, `applications`, `amend-kernel`, `debts` and `ambush-small` | Every promise held. The five replicas had equal snapshots after each of 886 blocks. |
| It ran 85 of the replica's simulated tests, among them those of witnesses, restores, receipts and lost leaders | 84 passed, and none stopped the simulated clock. The other counts offers, and a held block is never offered. About 100 tests were not reached. |
| The real build had blocks of about 10,800 messages, 4 s apart. The leader was paused three times while three followers' syncs took 0.5 s, cut off three times, and killed three times | Every promise held over 432,944 requests, and the five archives passed the audit. The cores could not keep up: the load shed 25,376 moves, and the p99 to be saved was 59 s. The faults went by the clock, so we do not know how many fell within a hold. |

A hold cannot deadlock, since its timer takes no lock before it lets go of both. The log needs neither lock to commit.

## The changed tests

| test | verdict | why |
|---|---|---|
| The load's gateways used `SubmitEach` | **weaker; mended** | A move's time was no longer that of its batch's slowest, which loosened every limit on saving. No drill called `SubmitBatch` for its load any more. Only a load with the mix now streams. |
| `TestADiskWithRoomIsNotRationed` | **weaker; mended** | Rationing now starts at 2,990 GB, and the reserve fell by 245. The row had moved by 300, and now moves by 240. |
| `startPruningChain` is hourly | as strict as at `fb3032d8` | But it left the default chain without such a test, so `TestTheDefaultChainDoesNotMakeAForgottenPaymentAgain` is new. |
| `expectKeys`, the pool's totals, the rules on imports, the advised disks | stricter | They check more, or ask the same of a smaller disk. |
| `history.stored` and `TestATableOfTheSameSizeHidesNoWithdrawal` wait for the merger | as strict | Their assertions are unchanged. The new test above asks while the merger runs. |
| `TestTheHealthIsKnownWhileTheIndexCannotBeWritten` | as strict | It still fails unless the index stalls. |
| The tests of intake, the leader, gaps and withheld blocks, and `TestTheAPIsExamples` | as strict | Only names, signatures and the order of pages changed. |

The figures for `leader-killed` in [the pipeline's entry](pipeline.md#a-lost-leader) may have been taken with the stream. With `SubmitBatch` again, two runs on eight cores of their own had a p99 to be saved of 2,483 and 2,579 ms, against the limit of 3,000.
