# Bug 1521: the outside check passed an incomplete record

**Seen.** We killed a load on real processes, and cut the last quarter from its observer's file. `kestrel check --json` said `"ok":false`, with 832 unjudged answers and no violation.
The outside check reads the violations, and neither that verdict nor the exit status.

**Cause.** Before [bug 1400](bug-1400-a-stopped-load-looked-like-a-loss.md), such answers were violations. A ledger that had dropped its last blocks can leave the same record.

**Fix.** The outside check counts them as lost again.

**Test.** `TestAnIncompleteRecordIsNoPass` gives it that report. No whole outside run was made with the fix.
