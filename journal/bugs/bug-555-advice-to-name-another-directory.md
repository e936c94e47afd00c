# Bug 555: a retry that named another directory, as an error advised, paid again

**How it showed.** A tester of the clients found it, on real processes, in 8 rounds of 8. A command was stopped once its order was saved, and the key's disk then turned read-only or full. The retry failed with "name another directory with --orders-dir". Run as told, it paid again, even with `--reference`.

**The cause** is also that of bugs 531, 532, 534 and 556 to 558. The names of traces and claims included the path of a directory that was named. So each such directory had payments of its own, and naming one passed by every safeguard. The earlier fixes each joined the two kinds of name for one case.

**The fix** (`payment` in `internal/ui/wallet/traces.go`). A payment has one name, whatever directory is named. A command with `--orders-dir` has the same traces, claims and notices as any other, and the code for those single cases has gone. Traces with the old names still count.
Two differences remain: it neither follows nor places a signpost, and it is refused an order whose directory has gone, which a plain command would take up.
Another directory is advised only in place of one that has never been used (`errUnusable`).

**The tests** are `TestARetryThatNamesAnotherDirectoryDoesNotPayAgain` and `TestNoOtherDirectoryIsAdvisedInPlaceOfOneThatHasBeenUsed`. Both failed before the fix. The tester's script now makes one payment in each round, also if the retry names another directory unbidden.

**What it cost.** Directories no longer keep one user's equal payments apart. If two overlap, the slower is refused, and the next equal command in the quicker one's directory is taken for its retry and makes no new move. Such jobs need `--anew`, references, or a home each.
If the quicker has deleted its directory, that payment is refused until a command without `--orders-dir` has reported it, or its trace is deleted.
[Bug 490](bug-490-an-order-kept-for-another-chain.md) now also applies to the first command in a directory that is named. Commands with `--orders-dir` take the lock on the traces, as others do.

It also caused bugs [575](bug-575-an-order-kept-for-one-that-had-its-own.md) and [576](bug-576-two-failed-orders-refused-each-other.md), which are open.

**What it cannot do.** Directories meet only in the home. With two homes, or one that is lost or could not be written, a command that names another directory still pays again.
