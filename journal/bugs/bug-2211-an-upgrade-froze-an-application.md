# Bug 2211: an upgrade froze a working application

**Found by** the tester of edition 3, with `upgrade-freezes-swap.sh`. Under 3fddd8af the swap ran on a chain that was founded hourly and made continuous. After the upgrade every sale was refused, while the notice of another guest ran out. No release had this.

**Cause.** The fix of bug 2101 refused data by the guest's age alone, even if its users had come to depend on data.

**Fix.** A guest that has run under `rules` 1 or 2 keeps getting data. `amend propose` skips those editions when it keeps a custom guest from `rules` 0, so this release gives data to no guest untried.
We did not pause the notice instead, since the money would have stayed frozen for a week.

**Cost.** Bug 2101 stays as it was in 3fddd8af on a chain whose `rules` an earlier release's proposal raises, or has raised. Its council can try the guest with `amend propose --guest`.

**Tests.** `TestAGuestFromBeforeCallsHadDataGetsNone` and `TestAGuestThatIsKeptFromRules0SkipsTheEditionsThatGiveItData`. The script exits 0, and so does `data-forges-sender.sh`.
