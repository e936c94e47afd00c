# Bug 2101: a call's data forged a sender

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
**Open:** a guest that is installed under `rules` 1 or more, and takes data for a call only with a seed or a state that the trial lacks, gets data. `TestNoGuestThatIsInstalledAgainTakesDataForACall` shows it.

**Tests.** `TestAGuestFromBeforeCallsHadDataGetsNone` and `TestAGuestThatTakesDataForACallFailsItsTrial`. The script now exits 0.
