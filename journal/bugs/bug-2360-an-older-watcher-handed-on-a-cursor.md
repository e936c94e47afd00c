# Bug 2360: a feed through an older watcher skipped deposits

**Found by** the tester of the clients, with `old-watcher-skips-deposits.sh`. The fix of bug 2020 had made it.

**How it showed.** The replicas and the example exchange were new, and the watcher was of `3fddd8af`. Two deposits were never credited.

**Cause.** That watcher hands on the ledger's `resume` as an unknown field, even after it has cut the page short. The Go client preferred it to `cursor`.
By our reading, it also takes a `resume` for the start of its block, and lists that block's adjustments again.

**Fix.** The client takes only a `resume` that is at the place of the page's `cursor`, and refuses a page with an adjustment from before the request's. TypeScript takes its pages from the ledger.

**Cost.** Under a custom guest, a feed through such a watcher can fail until that is upgraded.

**Tests.** `TestAPageThatAnOlderWatcherCutShortGoesOnFromTheCut` and `TestAnAdjustmentThatAnOlderWatcherRepeatsIsRefused`.
