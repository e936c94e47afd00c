# Bug 400: a damaged block passed for a pruned one, and took all older history with it

**How it showed.** A tester of the operator's tools found it, on real processes. One replica kept every block, and one bit of its block 2047 was flipped. It raised its floor to 2048, called the sound blocks below that pruned, and said that it was whole.

**The cause.** The archive forgot why it lacked a block. It gave up any that a peer had pruned and no peer had, also one that it had held itself.

**The fix.** The rules for forgoing are now together in `archive/forgo.go`. A block that is in doubt, and that the archive has not pruned itself, raises no floor. It stays lacking, and the replica logs `cannot mend the archive yet`.
The note of the floor falls once pruned blocks have been fetched again, so that the rule covers those too.

**The tests.** `TestABlockThatNobodyHasAnyMoreCostsNoOtherBlock` used to demand that the damaged block be called pruned. It now demands that the floor stay, and that a peer which has the block can still mend it.
That and `TestDamageToABlockThatWasPrunedAndFetchedAgainIsNotTakenForPruning` failed before. The tester's script passes.

**What it cost.** The replica counts as a lost disk until the operator gives it the file, or gives the block up as the runbook says. Until then `safe-to-stop` refuses the others.

**What is left.** If the index is lost together with the whole file, nothing shows that the blocks were ever held. They are then forgone, as after a long absence. That is also how an operator gives a block up.
[The second fix of bug 460](bug-460-a-cut-file-passed-for-pruning.md#the-second-fix-report-the-gap-and-do-not-explain-it) ended that: such blocks are a reported gap, and are never called pruned.
