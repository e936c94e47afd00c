# Bug 2101: a call's data forged a sender

Overruled by [a later decision](../stated-guests.md).

**Found by** the tester of the core, with `data-forges-sender.sh`. A guest that was right under `rules` 0 took any other kind of message for a call. An amendment raised `rules`, and a user's data then spent the treasury's money.

**Cause.** The edition alone decided whether calls have data, whatever the guest was written for.

**Fix.** Replicas refuse data as `not_enabled` while the guest is a custom one that came under `rules` 0. That is no rule, so it covers stored chains. On any later edition, `init` and `propose` give a guest data that names a funded account, and refuse it if that account is debited.
We did not have guests declare that they take data, since every stored application would have lost its data.

**Cost.** Such a guest must be installed again before it gets data. The trial is one message, and so no proof.
Bugs [2210](bug-2210-a-hold-gave-a-guest-data.md) and [2211](bug-2211-an-upgrade-froze-an-application.md) changed which guests are refused.

**An earlier release's proposals** raised `rules` with no trial. Only a trial can tell such a guest from one whose users need data, so each replica now makes one, once for each custom guest, with the judge's interpreter.
It refuses data if that debits the account that it names, or if the guest executes the same instructions for it as for a call. The second also catches a guest that pays only for other seeds than the trial's.
Holding such terms back would have left out those that are in force already. `init` and `propose` refuse only for the debit, since the other kind of guest is safe with no data.
A guest that tells data from calls, and misuses only other data than the trial's, still passes. `TestAGuestThatAnEarlierReleaseGaveDataIsTriedFirst` shows the fix.

That trial froze a right guest, so [bug 2442](bug-2442-a-guess-froze-an-application.md) narrowed it.

**Tests.** `TestAGuestFromBeforeCallsHadDataGetsNone` and `TestAGuestThatTakesDataForACallFailsItsTrial`. The script now exits 0.

## A statement in place of the trial

A tester then robbed a guest that took data for a call only with a seed that no trial has. No trial can rule that out, so whoever knows must now say.
`kestrel.h` sorts the messages itself, and its mark in a guest states so. For any other guest, `init` and `propose` need `--call-data` or `--no-call-data`.
The second sets `no_data` in the genesis or the terms, and the replicas then refuse all data. That needs no new edition.

| option | verdict |
|---|---|
| Lay data out so that it cannot name a sender | Every stored application reads it where it is. |
| Refuse data whose first word names another account | `kestrel call 3` names account 3. |
| With no statement, give no data | A right application's next version would lock its users out, with only a warning. |
| Know the header of 3fddd8af by its texts | Any guest may hold those. |
| **With no statement, refuse to install it** | Chosen. On a trial it is installed, and gets data only if it is seen to use it, so that older scripts go on working. [Bug 2621](bug-2621-a-guess-withheld-data.md) changed that. |

**Cost.** For real money, a guest that is hand-written, or was built with the header of 3fddd8af, needs one more flag. No earlier release reads a genesis with `no_data`.

**Tests.** `TestAGuestGetsNoDataUnlessSomeoneStatesThatItMay` and `TestARealChainTakesNoGuestUntilItIsStatedWhetherThatGetsData`. On real processes a thief took $500 before and nothing after, both through `init` and through `amend`.

**Open** for a guest that an earlier release installed under `rules` 1 or more. Nobody was asked, so its terms are the same whether it is right or can be robbed, and only the replicas' trial guards it.
Two guests can act alike on every message of any trial, and differ on one seed, for which the first checks the kind and the second does not. Refusing both locks up the first's money, and serving both lets the second be robbed.
The council ends that by installing the guest again with either flag. `TestNoGuestThatAnEarlierReleaseInstalledTakesDataForACall` shows it.
Following every path of the guest's code could tell most such pairs apart. That has not been tried.
