# Bug 576: failed orders in two directories refused each other for ever

This is fixed, as the last section says. The rest tells how it stood while it was open.

Its first fix was undone.

**How it showed.** A tester who attacked the fix of [bug 555](bug-555-advice-to-name-another-directory.md) found it, on real processes, in 11 rounds of 12. Two equal payments were made with `--anew` in two directories, and both expired or were rejected. A retry with `--anew` in either directory was told to finish the order in the other.

**The cause.** `--anew` passed another directory's order only while a command held it. A failed order stays until it is replaced, and neither could be.

**The fix that failed** (`e4c7055`). A command with `--anew` that replaced a failed order of its own passed those in other directories. The tester's script passed.
But it also passed an order that was saved and had not been reported. Another tester followed the error's advice, and paid twice in 4 rounds of 4, where the code before paid once. A refusal is the lesser harm, so we undid it.
A fix must ask the ledger about the other order too.

**The way out** is to delete the trace that the error names, once `kestrel status` shows that its order has failed.

**The test,** `TestFailedOrdersInTwoDirectoriesAreEachReplacedOnce`, is expected to fail.

## The fix

[The command no longer guesses](../payment-names.md). No directory knows of another. An order that has expired is signed again under its reference. The proof is `TestFailedOrdersInTwoDirectoriesAreEachReplacedOnce`.
