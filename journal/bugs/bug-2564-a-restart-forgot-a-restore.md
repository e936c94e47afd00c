# Bug 2564: a restart behind the gate forgot `--restored`

**Found by** the tester of the operator's tools, with `restored-cut-short.py`.

**How it showed.** Old images were put back, and each replica was started once with `--restored`. Three restarted before the others were up. No era began, so cancelled terms took effect, and a lost payment's receipt verified.

**Cause.** The flag lived only in memory.

**Fix.** It is written to the file `restored` before any store is read, and deleted once the gate has opened. By then the log has the new era's term.
A field of the log would be cleared in the same write as that term, but the log is opened last, and a start can be cut short long before.

**Cost.** If a majority lose power between those two steps, a second era begins. An earlier release ignores the file.

**Test.** `TestARestoreBeginsOneEraThoughItsFirstStartIsCutShort` failed before. The tester's script no longer shows the bug.
