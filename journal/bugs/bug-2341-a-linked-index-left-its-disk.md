# Bug 2341: a damaged index that was a link left its disk

**Found** as a tester's lead. It is bug 2063's mistake, in the index.

**How it showed.** `archive/index` was a link to another disk. After damage the link was gone, and the new index lay beside the blocks.

**Cause.** The replica removed the directory, and so the link.

**Fix.** It empties the directory, and leaves `lost+found` alone. That costs nothing.

**Test.** `TestADamagedIndexThatIsALinkIsBuiltAgainOnItsDisk`.
