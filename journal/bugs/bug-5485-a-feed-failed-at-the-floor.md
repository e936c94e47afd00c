# 5485: a watcher's feed failed if an application had paid in the oldest kept block

**Found by** a model's test of the fix of bug 5027.

**How it showed.** An address's feed of euros, read from its start, said "it is busy, or cannot reach the ledger" for as long as such a block was the floor.

**Cause.** The search for the key's own calls began at the cursor of the block before, which was pruned.

**Fix.** It then begins with no cursor, and fails only if the floor has passed the block meanwhile.

**Test.** `TestAnOwnCallInTheOldestKeptBlockIsMarked`.

**Cost.** Nothing.
