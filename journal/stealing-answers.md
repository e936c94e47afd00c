# Trying to get a false answer from real processes

Answers at the commit, batches of signatures, the table of applied ids, the index in runs and the newest fixes had been read, and not attacked on real processes. Someone who wrote none of them tried.

- [1720](bugs/bug-1720-a-waiting-row-was-called-refused.md): a payout called rows refused while their first bids waited.
- [1721](bugs/bug-1721-an-index-vouched-for-a-lost-payment.md): a payment that a restore had lost was called saved.
- [1722](bugs/bug-1722-a-missing-block-fails-a-batch.md): one envelope fails its batch while no replica has some block.

## Answers under faults

`tools/repro/answers-under-faults.sh` runs five replicas and a validator, with blocks of 150 ms and a lifetime of 20. Twelve callers send batches of 40 to any replica, all from one account.
They mix new moves, repeats of any age, rivals for a reference, and expiries at both ends of a lifetime. After each batch one move is read back, and its receipt gathered, at replicas drawn by lot. At the end every answer is held against the blocks.

| faults | moves saved | answers | read back | wrong |
|---|---|---|---|---|
| In 120 s the leader was killed 8 times, wiped 6, paused 5, and lost its index 5. All five were killed at once 9 times, 5 of them with the leader's disk. | 96,647 | 178,152 | 4,438 | 0 |
| One replica was stopped 43 times. Twice it was killed as a merge began to write its table. | 93,960 | 177,146 | 4,183 | 0 |

Our first try at the second row killed nothing, since we waited for sixteen tables, and Pebble merges at eight. These kills leave the page cache, and no index grew past its first run.

**Signatures.** One in twenty had a point of order 4 added to R, and all were taken, both in a sound group and alone beside a bad one. About 2,000 envelopes in each run were spoilt: pairs whose errors cancel in a plain sum, an S that is not canonical, zeros, and wrong lengths. Each refused only itself.
Replicas cannot split over a user's signature, since only the one that takes it in checks it, and blocks hold none. So no auditor sees one either. Endorsements and approvals are checked by ZIP 215 in the rules and in the checker, and no key of small order can have an account. That much was read, and the TypeScript client was not given odd signatures.

## False heads and replayed endorsements

In `TestNoEndorsementThatFalseHeadsDrawConfirmsALie` a thief has a replaced replica key and a seat. A real validator is started seven times on one disk, and hears only him.

| he names | it endorses |
|---|---|
| the truth, the true inbox with a zero more, or another start | the true history |
| the true root with fewer messages, or none | nothing, within 3 s |
| the next epoch's inbox, or an empty one | a false history, by a signature that fails for the ledger's inputs |

He then offers each signature as his own, and his own for another epoch and another history. Nothing is confirmed. The validator comes to the true replicas with that disk, and the truth is confirmed once he has signed it. False terms were not tried.

## The fixes

| fix | what was tried | result |
|---|---|---|
| 1061 | All five were killed three times, and each was asked for its status throughout. | 987 answers had the whole figure, and 40 were `unavailable`. |
| 1364's eras | A disk with two lost payments came back after `kestrel recover`, and both were sent to it without a pause. | It said `unavailable` 281 times, and never named a lost block. |
| 1360, 1361, 1365, 830, 1460, 1502, 1503 | Only their entries were read, and the code of all but 830 and 1503. | Nothing was found. The wiped leaders above caught up with 1460's fix in place, on loopback. |
| 1362, 1363 | Read, for ditto marks in each column, joined files, and tags that the results would mark. | Each is refused, or cannot arise. |

Amendments were only read: none can change `move_lifetime`, `block_time` or `block_moves`, on which the table of ids depends.

## Changed tests

`TestAnExpiredMoveIsRefusedOnlyByAReplicaThatHoldsItsWholeLifetime` passes two more arguments, and asserts what it did.
