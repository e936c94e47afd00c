# Bug 5360: a feed's first page could end below the floor that it named

**Who found it.** A model's record saw `kestrel feed` name a floor of 339, and then list events from block 176. It was reproduced only in tests.

**The cause.** With no cursor, the command and the TypeScript client raise the ledger's floor to a watcher's. If the ledger's page ended below that, its cursor stayed there. The next page then listed what had been called pruned, or failed at that watcher every time.

**The fix.** Such a page ends just below the shared floor.

**Tests.** `TestAPageThatEndsBelowAWatchersFloorGoesOnFromThatFloor`, and its like in `sdk/test/changes.test.js`. It cost nothing.
