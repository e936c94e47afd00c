# Bug 559: commands that share neither a home nor a directory pay twice

This is fixed, as the last section says. The rest tells how it stood while it was open.

The author of the fix of [bug 555](bug-555-advice-to-name-another-directory.md) found it.

**How it shows.** A retry runs with another home, or none, and also with another directory of orders. It signs a new order and pays again, even with `--reference`.

**The cause.** A reference is known only to those two places. The ledger never sees it.

**What would mend it.** Such a command finds just what a first one would, so no rule in the command can tell them apart. The ledger would have to remember each reference for ever, which is a new kind of move and of state. We did not try that.

**The test.** `TestAReferenceMakesOneMoveThoughTheHomeAndTheDirectoryAreBothNew` is expected to fail.

## The fix

[The command no longer guesses](../payment-names.md). The ledger now remembers each reference for its retention. That needs no permanent state, as we had thought it would. The proof is `TestAReferenceMakesOneMoveThoughTheHomeAndTheDirectoryAreBothNew`.
