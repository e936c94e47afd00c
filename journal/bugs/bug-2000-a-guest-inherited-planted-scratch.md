# Bug 2000: a new guest inherited scratch that strangers had written

**Found by** the tester of the core's rules, with `planted-scratch.sh`. An honest council replaced the built-in guest by the swap. A user with $1 had aimed two calls at its pool and his tokens, and he withdrew the whole escrow.

**Cause.** An installation kept all memory from the balances up. The built-in guest lets any caller write any word of scratch, and an application takes scratch for its own state. Ordinary calls leave random words there too.

**Fix.** In edition 3 an installation keeps only the balances, unless the terms say `keep_scratch`. The first frame's witnesses show two more hashes, with which the judge swaps the rest for zeros.
The image itself carries the clearing, so no node can install one without it. `amend propose` raises the edition if it must, and never keeps scratch after the built-in guest.
Terms of an older edition that are pending, or are announced by an older command, are upgraded by [a hold](../holds.md). [The default between two applications](../keeping-scratch.md) is a decision of its own.

**Cost.** A witness of that frame is 64 bytes longer. An upgraded amendment takes a second notice. An application loses its state if the built-in guest is put in between two versions.
A chain on which an application has already followed the built-in guest is not mended, since no rule can tell planted words from real ones. Its council must install the application again with `--scratch clear`.

**Tests.** `TestANewGuestFindsOnlyTheBalancesUnlessItsTermsKeepScratch` looks at each region, and flips each byte of the opening. `TestAnApplicationStartsOnNoScratchButItsOwn` uses the commands.
`TestNoOldEditionStartsAnApplicationOnTheBuiltInGuestsScratch` has the hold. In the drill `amend-scratch` liars install without clearing, and lost at step 55, in the first frame.

`planted-scratch.sh` now exits 0. We also let 3fddd8af found a chain, take the two calls and run the notice out, and then upgraded every node. The sale was rejected. Without the upgrade the same run was a theft.
