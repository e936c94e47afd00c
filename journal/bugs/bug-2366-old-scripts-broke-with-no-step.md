# Bug 2366: scripts of `3fddd8af` failed, and the changelog had no step

**Found by** the tester of the clients, with `old-scripts-break.sh`.

**How it showed.** `kestrel status` exited 1 if `KESTREL_WAIT` was set. Four other changes to `feed`, `status --mine` and `payout` were not in the changelog.

**Cause.** The fix of bug 2039 refused `--wait` with no move, wherever it came from.

**Fix.** Only a typed `--wait` is refused, which costs nothing. The other four guard against wrong answers, and now have their steps.

**Test.** `TestNoEmptyOrOddArgumentIsReadAsSomethingElse`.
