# Bug 2704: a mended label forgot a hold

Overruled by [a later decision](../one-way-upgrades.md).

**Found by** the tester of the ledger's fixes. It is open in part.

**How it showed.** After a hold, `archive/label` was damaged while its replica was stopped. It was mended as format 8 for good, so 3fddd8af ran on that disk, and [bug 2605](bug-2605-a-snapshot-skipped-a-hold.md) came back.

**Cause.** The new label named only what the blocks since the start had needed.

**Fix.** The scrubber reads every stored block in turn, and now raises the label if one has a hold.

**Cost.** Until a chain has a hold, the scrubber decodes each block that it reads. That was not measured.

**What is open.** The label is too low until the scrubber reaches that block, and stays so if the block has been pruned.
Reading all blocks first would hold up the start of a large archive. Assuming a hold would shut older releases out of a chain that has none. A second copy of the label is untried.

**Tests.** `TestScrubbingFindsTheHoldThatALostLabelNamed` failed before. `TestALostLabelNamesItsHoldAsSoonAsTheArchiveIsOpen` is marked.
