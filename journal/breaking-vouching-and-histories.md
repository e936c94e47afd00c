# Trying to break vouching and histories

This is the check of [who vouches](who-vouches.md) and [naming a history](naming-a-history.md), by someone who wrote neither. It held each sentence of the intended outcome against the code,
and then ran pairs of faults on real processes, with blocks of 100 ms and a retention of 8 s. Five things broke. Each has a test that failed first.

## What broke

| bug | what happened | cause |
|---|---|---|
| 3150 | Under the built-in guest, `deposit` refused once it named a new watcher of a pruned chain. With none named it signed, and so did `fb3032d8`'s command. | One bit stood for two statements: "nothing is wrong in what can be checked", and "nothing was ever wrong". |
| 3151 | A restore with the flag, a payment, and then the same images with no flag. The lost receipt passed `verify` against a new one, in Go and in TypeScript. | A higher era was taken to mean a later receipt. Old images bring the old era back. |
| 3152 | A provider whose purchase had been rejected went on buying until the epoch closed. On an hourly chain that is an hour, and the seller keeps his balance. | Purchases were compared with their records only at the close. |
| 3153 | With `accept_losses_up_to = 100000`, a provider lost money, stopped, was restarted, and lost again. | The guard against a large number was in memory. |
| 3154 | A provider lost money, and was wiped once that was pruned. It advised `trust_up_to` "if a watcher has no alarm". None had, since a rejected withdrawal raises none. It then lost again. | An epoch that it had not executed counted as one with no loss. |

### A new watcher under a trusted guest (3150)

| option | |
|---|---|
| Under a trusted guest, never refuse for lack of a watcher. | It is one line. But whoever names a watcher wants to hear of a lie that has won, and a dead or half-started one would again pass for "all is well" (bugs 2007 and 2501). |
| Let the watcher vouch for pruned epochs under such a guest. | It would vouch for what nobody has checked, and providers would buy on that. |
| Have clients work it out from `ready`, `checking` and `trusted_epoch`. | That is the guess which `vouches` replaced. |
| **The watcher states `vouches_for_kept`.** | Chosen. It comes from the same function, and clients accept it only with the ledger's `trusted_guest`. |

### Which receipt is the later (3151)

The start of each receipt's last run now says that. A higher era counts only for a receipt that is later by that measure, and any other is looked up in the new receipt's history.

### A provider's losses (3152 to 3154)

A guest must write a record before it reads the next message. So each purchase is now checked in its own block, and again at the close. Our first try to show 3152 failed: on a continuous chain the epoch closed before the second sale. It shows while an epoch is held open.

A provider now buys nothing while `accept_losses_up_to` names an epoch that has yet to close. Any new loss therefore lies above the setting. That replaced the flag in memory, and it also covers a restore to before an accepted loss, where the operator had to remember to lower the setting.
Refusing such a setting at the start would not do, since a restore can come while the provider runs. A loss that a restore has undone is moved to the last closed epoch, so that it can still be accepted.

Under a raw guest, an unexecuted epoch must be covered by `accept_losses_up_to` too. A new provider of such a pruned chain therefore needs two settings. We did not ask that under the built-in guest or the kernel, which accept every withdrawal that a quote covers.

## What held

- **Four restores in a row:** back with the flag, the same images without it, older images, and then forward to a newer image. After each, up to seven resumes were given to today's command and to `fb3032d8`'s. Each good one was taken, and each lost one refused.
  All five replicas gave the same answers in `History` after pruning, after one was wiped, and after all were restored from that one's backup.
- **A rolling upgrade from `fb3032d8` under a raw guest,** with an outage before it, one with two replicas upgraded, and an unflagged restore after it. A follower of each release read payments, transfers and adjustments at each step. Each saw all 31 events once.
- **A lost deposit.** Both releases' commands refused the next one, and twelve more each while a wiped watcher was starting.
- **The states at the floor** outlasted twelve kills, three replicas' files cut short, and a fourth replica's full disk. A new watcher then checked from the oldest. Four replicas that lost `runs.v2` fetched it from the fifth.
- The golden cursors and receipts of `fb3032d8`, now with those that its restore from a backup lost.

Not tried: images with memory, clocks that are set back, a disk that is short but not full, and the kernel in place of the built-in guest. Which release led during the upgrade was left to the elections.

## What is left as it was

- A replica prunes whole files, so it can keep some epochs from before its oldest state. We saw up to 27. No watcher checks those, and its `trusted_epoch` says so.
- `trusted_guest` goes by the guest in force, so money that a replaced raw guest made is seen only by a watcher. That is bug 3155, and its test is marked.
  The cure is to trust the built-in guest only on a chain that has had no raw one. The kernel could still be trusted, since the move to it asks a watcher.
  It was not made, because it was decided that a deposit under the built-in guest needs no watcher, and such a chain would need one until it took the kernel.
- After a restore with the flag, `--roster` refuses the receipts of blocks that survived too. That is as documented, and a new receipt is the remedy.

## The fault tests that those two changes edited

| test | as strict as before? |
|---|---|
| The exchange's long test set `trust_up_to` on its wiped watcher. | No: that hid 3150. The setting is gone again. |
| The two tests of bug 2501, in Go and TypeScript, became tests of `vouches`. | Yes. The watcher's side is in `TestAWatcherIsCheckingUntilItHasHashedTheEpochsThatItMissed`. |
| A refunded deposit passes `--despite-alarm`. | Yes. It names no watcher under a raw guest, which is now refused. |
| The tests of spares (2463, 2465) were deleted. | Yes. The spares are gone, and the same histories run against the states at the floor. The stand-ins now have such a state, so a chain that `fb3032d8` pruned can cost trust until it has one. |
| A keeper that returns is tried twice (2801). | Yes. It stops at the first answer that gives the epoch up. |
| Bug 2667's marked test was replaced. | Stricter: it needs the alarm, also after a restart. |
| The validator's honest epochs claim the true history. | Yes. The old fixture let a false one win. |
| A watcher's absences (2257) are given as the ledger's answers. | Yes, with the power cut now passing. |
| Bare heights after an outage must be `Unplaced`, and the tests of zeros and of a lost history's reach are gone. | Weaker, as was decided. No lost height is taken, and one from before the first outage still is. |
| The tests of cursors for watchers before `fb3032d8` (2684) are gone. | Nothing is promised to those. |
| Golden answers are compared without `stretches`. | Slightly weaker: two of its fields are gone, and the eras in it are no longer compared there. Each page's `era` still is. |

The test of 3001 had a last part in which a provider bought with `accept_losses_up_to = 1000`. It must now refuse to, and the second loss follows the setting 1.

`TestAWatcherIsCheckingUntilItHasHashedTheEpochsThatItMissed` had failed once, and the order of a map was suspected. But its message, "checking the epochs that it missed: 1 to 1", is a view's `unready`.
The test publishes one view, while the auditor may still be reading its checkpoint, and never another. It has since come to clear that field, and passed 300 runs in a row on crowded cores.
