# Bug 116: a spent word that was copied back founded the chain again

**How it showed.** The replicas' directories were copied over their machines' once more, as a tool that keeps settings in step would do. Five disks that were then not mounted began again at block 1.
The runbook's first step told the operator to keep just such a copy.

**The cause.** Spending [a word](bug-14-five-empty-disks.md) left no trace, so its copy was as good as new for a week.

**The fix.** A replica keeps the bytes of the word that it spends, as `replica-N.spent`, and ignores a word that equals them. The runbook now leaves `founding/` out of the copy.

**The tests.** `TestASpentWordThatIsCopiedBackDoesNotCount` and the second half of `tools/repro/five-empty-disks.sh` both failed before.

**What it cost.** One small file.

**What it cannot do.** Five *new* machines that are given the words within the week are in exactly the state of a first start, and do found the chain. So does a tool that also deletes the `.spent` files.
No replica can tell that from a first start. Only a word that `init` does not write would help, at the price of one more step on each machine.

**The attack on the fix** was only read, and found a narrow gap. Only the last word is remembered, and `GiveWord` deletes the record of the one before.
So if all five are given a second word for the same chain, copies of the first are good again until their week is over.
A test then showed it, and it is mended: see [bug 147](bug-147-an-earlier-word-came-back.md).
New machines are now refused too: see [bug 190](bug-190-five-new-machines.md).
