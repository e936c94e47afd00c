# Bug 2546: after going back to `3fddd8af`, a stored `resume` is refused

Closed by [naming the history](../naming-a-history.md).

**Found by** the tester of the operator's tools, with `going-back-ends-feeds.py`.

**How it showed.** Running feeds ended with `invalid_argument`. Nothing is skipped.

**Cause.** That release reads no stamp.

**Open.** It takes a page's `cursor` on a chain that has had no restore, and the first two numbers of any `resume`. Two fixes were weighed, and not built. A client that dropped a refused stamp by itself would skip deposits after a restore. A `resume` of [zeros](../cursors.md#zeros-mark-the-run) would no longer show every restore.

**Test.** `TestAStoredResumeIsTakenAfterGoingBackToAnEarlierRelease` is marked.
