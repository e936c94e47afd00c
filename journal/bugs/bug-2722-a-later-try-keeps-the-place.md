# Bug 2722: a later try of a saved free move keeps its place

**Found by** the developer of [bug 2721](bug-2721-a-saved-move-kept-its-place.md). It was shown only in a test.

**How it shows.** With short disks, a free withdrawal is signed twice under one reference, and the first try is saved. That replica refuses the account's free rekey for up to 32 blocks.

**Cause.** The replica remembers only the last try's id.

**Fix.** The place is also given up once the ledger has used its reference.

**Cost.** Two more look-ups for each free move while disks are short.

**Test.** `TestAFreeMoveGivesUpItsPlaceThoughAnEarlierTryWasSaved` failed before.
