# Bug 576: failed orders in two directories refused each other for ever

**How it showed.** A tester who attacked the fix of [bug 555](bug-555-advice-to-name-another-directory.md) found it, on real processes, in 11 rounds of 12. Two equal payments were made with `--anew` in two directories, and both expired or were rejected. A retry with `--anew` in either directory was told to finish the order in the other.

**The cause.** `--anew` passed another directory's order only while a command held it. A failed order stays until it is replaced, and neither could be.

**The fix** (`renews` in `internal/ui/wallet/traces.go`). A command with `--anew` that replaces a failed order adds none to their number, so it passes those that lie in other directories. The failed order must still have its trace. Otherwise it may be an old copy of one that has been replaced already, and would be paid twice.
An order that has gone refuses as before. So does any other order, if the owner only answers a question and gives no `--anew`.

**The test,** `TestFailedOrdersInTwoDirectoriesAreEachReplacedOnce`, failed before the fix. It also tries such a copy. The tester's script now passes.

**What it cost.** Such a command looks for one more file.
