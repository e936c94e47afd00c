# Bug 293: the words of `kestrel init` can found a chain twice

**This bug is open.** It needs a chain that has all its replicas on the machine where `init` ran, or on clones with its id and its name.

**How it shows.** Within a week of `init`, every `founding/` is made again exactly what `init` wrote, and every disk is empty or not mounted. The chain begins again at block 1, and old orders can be paid a second time.

**The cause.** These words may be copied before the first start, so that a trial on one machine can be moved, or unpacked from an archive. A copy that is made for the first start and one that is made afterwards have the same bytes.

**The test,** `TestAnExactCopyOfTheDirectoryDoesNotBringBackAWordFromInit`, is marked as expected to fail.

**What failed.** We gave them the ties of [bug 292](bug-292-an-exact-copy-of-a-word.md). That refused the second start, but also the first start of a cluster that had only been copied to another directory.

**What is left to try.** No rule that reads only the directory can allow the first copy and refuse the second. A record of spent words elsewhere on the machine could, though not on a clone, and the shipped unit may write to no such place.
The whole cure is for `init` to write no word, at the price of five more commands for every trial. An operator has that today by deleting these words from every copy, and running `kestrel found`.
