# A review of the refunds, the feeds and the auditor, by someone who wrote none of them

It found bugs [760](bugs/bug-760-a-skipped-record-made-money.md), [761 to 764](bugs/bug-761-a-cent-hid-the-lost-deposits.md) and [765](bugs/bug-765-a-full-page-was-too-long.md). None is in the ledger's rules.

## The tests that changed

Each was read against its earlier form. The tables are in [refunds](refunds.md) and [one auditor](one-auditor.md).

| test | finding |
|---|---|
| the checker's "a vacated seat plays on" | **It had got weaker.** The rules now take a split or a proof from anyone, and the checker followed them. So no drill would have noticed a port that let a stranger in. `checkPlayers` now wants the sender to have held a seat since the close, and three doctored records that passed now fail. |
| the checker's model and audit | They tell the refund rule again, with no code of the ledger's. A refund under the built-in guest is a violation, and a top-up is counted as owed to nobody. |
| `TestTheModelAndTheLedgerKeepTheSameBooks` | It has the same seeds and counts, and draws nothing more under contract 0. |
| `checkEpochs`, `CheckInvariants`, `recordFalsely`, `recordEpoch`, `FuzzHostileSellers`, `payAsAStranger`, `defend` | They only add the pages of deposits. |
| `TestCallsComputeAndCostExactlyWhatIsDocumented`, `TestGivesNoVerdictThatAStoppedGuestLeftFromAnOlderEpoch` | Both are as exact as they were. |
| the heir of bug 548's mark | It has the same absences. It bounds the wait from both sides, and wants nothing taken on trust. |
| the heir of bug 390's mark | It has the same thief, and the same check that the alarm ends. It also wants no move sent. |
| the marks of bugs 563 and 579 | Their assertions are the same, and now count. |
| `TestTheClaimFileOfAnEarlierReleaseIsRead` | It was right to delete it. `a70a977` has no such file, and `1bacc1fe` writes two records for each claim. |
| bug 650 | It had no test. `TestARestartedWatcherTakesNoVerdictFromAStoppedGuestsState` is one, and fails without the fix. |
| bug 610 | A part was open with no mark. It has one now. |

## What held, on real processes

- One account made 1,300 deposits over two epochs, with one rejection and a fault among them, and then a top-up. 601 were refunded. The escrow, both balances and the feed in either order agreed to the cent.
- A chain that `1bacc1fe` had run with a swap in C, through a fault of that guest, opened in this release. Its feed added up once the watcher had executed it again.
- `scenarios/latecomers.toml`, whose liars send unbonded moves, kept every promise under the stricter checker.
- Of 55 edits to `refundsOf`, `escrowFor`, `isTopUp`, `refunds`, `addDeposit` and `hasPage` that compile, the tests caught 53. One of the others changes nothing, and the last now has a test. The encodings and `checkPayout` were not mutated.

## What held, by reading

- **The escrow** never falls below the later epochs' deposits, so `escrowFor` cannot wrap.
- **The bound on the wait** counts the pages that one may wait behind. Deposits add at most one page to an epoch, so that number is unchanged, and the checker and `kestrel params` are still right.
- **The ports.** The public port and a forwarded call both go through `pool.Screen`, which refuses a split or a proof in any envelope. The seats' port admits only the seats of its own block or of the leader's signed head.
  A seat that is given up while its answer is on the way still gets that answer in, as the rule intends.

## A second reading of what the review changed

| change | finding |
|---|---|
| the alarm's words in `TestAWatcherKnowsWhatBecameOfEachDeposit` | It is as strict. "its record was changed" is in only one of the watcher's complaints, as the old words were, and the verdicts, the refunds and the shortfall are the same. It now reads the alarm as an operator gets it. |
| `checkPlayers` | It is right, and stays. The lag that could have tripped it was [a slip of the ports](bugs/bug-830-a-vacated-seat-was-asked-for-a-move.md). |

## What it left

- A guest that stops half-way through a deposit or a withdrawal loses that money, and [the verdict was false](bugs/bug-831-no-money-moved.md).
- A watcher [gave out stale verdicts](bugs/bug-832-stale-verdicts-outlived-their-bug.md) that `1bacc1fe` had stored.
