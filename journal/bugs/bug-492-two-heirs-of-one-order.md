# Bug 492: two jobs with `--anew` could inherit one order

**How it showed.** It was suspected by reading the fix of [bug 444](bug-444-an-order-left-in-a-directory-that-was-deleted.md), and a test of the package then showed it. Commands with `--anew`, each in its own directory, came upon one bequest together. Each took it for its own payment.

**The cause.** Each had the turn only in its own party.

**The fix** (`inherit` in `internal/ui/wallet/traces.go`). Heirs choose one at a time, under a lock on the directory of traces. The trace then leads to the first one's order, which is in use.

**The test** is `TestOnlyOneCommandInheritsAnOrder`.

**What it cost.** An heir may wait for another, for at most `--timeout`, and then fails with nothing sent.
