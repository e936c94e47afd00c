# Bug 5003: raising a budget cut the grace, and nothing said so

**Found by** a model's reading, and then a run of `kestrel init`.

**How it showed.** `--set absence_budget=160` gave a grace of 14 ticks in place of 30, `--set censorship_budget=135` gave 10, and `--set window=250` gave 8. A repair could give 4. Each exited 0.

**The cause.** `WithVotes` shortens the grace until the bucket fits the window, and no caller looked at the result.

**The fix.** `init` and `amend propose` lengthen the window by the least that keeps a grace of 30 and a brake, which gives 336 and 343 for the first two. If the window was typed, they refuse a real chain unless `vote_ticks` is typed too.
A trial keeps a short or typed window, since the docs' examples have those, and is told. `kestrel params` warns.

A repair that brings votes cannot be mended so. The ledger compares its constants with `WithWindowForVotes`, stored blocks replay by that, and with any others its notice would stand still.
So its proposal tells each signer the grace, and the constants for the next amendment. Since [bug 5000's fix](bug-5000-a-slow-seat-was-outvoted.md), a short grace costs a slow seat its stipend and in the end its seat, but not its veto meanwhile.

**The tests.** `TestInitNeverCutsTheGraceInSilence` and `TestAnAmendmentThatBringsVotesNeverCutsTheGraceInSilence`.

**The cost.** Such a chain has a longer window, and so a longer bound. A script that founds a real chain with a short typed window must now type `vote_ticks`.

**The repair's part is open,** and needs a new edition. `TestARepairThatBringsVotesCanKeepTheUsualGrace` is marked: the repair has a grace of 4 ticks, and the same terms with 30 are no repair.
