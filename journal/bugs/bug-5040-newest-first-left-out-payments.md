# Bug 5040: a watcher's feed, newest first, left out what applications had paid

**Who found it.** A model's record of clients' requests, in five runs.

**How it showed.** A watcher that had lost its disk gave 3 of 36 payments, with `more: false` and no error.

**The cause.** In that direction any failure to learn an epoch's changes was dropped, on the view that people "are better served by a gap". That holds for a missing verdict, which can be seen. A missing event cannot.

**The fix.** The special case has gone. In both directions a page ends before such an epoch, and the page that would begin with it fails.
The explorer falls back to the ledger's page, and now says that payments by applications are missing from it.

**The test.** `TestOnePageOfAFeedSpansAllTheEpochsThatLeftItsAccountAlone` now also reads back through a watcher that lacks the old epochs.

**What it cost.** Until such a watcher has caught up, its older pages fail where they used to be wrong.
