# The outside check failed on seed 41903

[A later entry](mending-the-outside-check.md) traces each of these.

It ran at `670c1764`, on 13 cores of its own. Four chains and one episode failed. None is wholly traced, so each may be a fault of the product or of the check. None has a marked test.
Many fixes had come since the last whole run.

| play | what broke |
|---|---|
| `continuous` | A watcher did not give the verdicts of an epoch that it had missed within 30 s (P31, P59). |
| `large` | Three free withdrawals were not saved while paid moves were refused (P103). The first was answered `expired`. |
| `new_guest` | The harness stopped when `amend propose` refused its guest `mute.elf`, and 17 orders were refused as `fee_raised` against its rule (P25, P113). |
| `ninth` | By the check's reading, two fifths of the pages' and events' two cursors named different places (P24, P33). The check compares their numbers, but a restored chain's cursor under a custom guest had another index than its `resume`. That looks like the era's mark, so that rule is probably out of date. |
| `upgraded` | One of two backups did not mend what had rotted in it, though it counted that block as new (P104). |

The tester of the operator's tools saw two more things, each once. After a restore of `1bacc1fe`'s backup, 1 of 397 reruns with `--reference` said that its order had expired, and asked for `--anew` (P170).
And a shorter retention deleted no file of blocks on disks that were refusing users, though the refusals ended.
