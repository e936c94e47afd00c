# What continuous settlement and amendments still lack

The designs are in [continuous-settlement](continuous-settlement.md), [continuous-hearing](continuous-hearing.md), [continuous-validator](continuous-validator.md), [continuous-records](continuous-records.md) and [amendments](amendments.md).

## Not run

- [Some scenarios](every-scenario.md) on the finished code.
- The searches to their ends. 84 of the 200 continuous seeds were played, and passed, in at most 7.5 GB for eight at a time. `TestSearch` finished none.
- The mutation tests on the ledger's new rules and on amendments. The hearing has only [a sample](mutation.md#a-sample-of-the-hearing).
- A replica that is behind fetching annals from its peers.
- Heads that name false terms, on real processes. [Other false heads, and replayed endorsements, held](stealing-answers.md).

## Failures that are not traced, and have no marked test

- `tools/repro/backup-cut-short.sh` once gave up on a record after a restore, on crowded cores. Its epochs had been slow throughout, so we suspect withheld ticks. [It has not been made to fail again](failures-under-load.md).

## Found by reading, and not mended

- `amend` does not check a return to the built-in guest with a shorter budget.
- On a chain with a bounded custom guest, an overdue epoch keeps no room for withdrawals.

## The lab

- The checker does not model stamps.
- Continuous scenarios refuse sybils, `copies`, `illegal`, `double_bond` and `forged_payout`. A drill cannot make an hourly chain continuous.
- The censor's tap shares a process with the liars, so `ambush` needs quiet cores.
