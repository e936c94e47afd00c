# Bug 577: a job that is killed between deleting its trace and its order pays again in another directory

This is fixed, as the last section says. The rest tells how it stood while it was open.

A tester who attacked the fix of [bug 555](bug-555-advice-to-name-another-directory.md) found it, on real processes, in 22 of 22 kills that were aimed at that moment. It is older than that fix.

**How it shows.** A command and its keeper are both killed, as when a container is, just after the order's trace has been deleted. A retry in the same directory finds the order. One that names another finds nothing, and pays again.

**The cause.** The trace and the order are two files, and the trace goes first. One sync of the traces' directory lies between them.

**Why it is not fixed.** If the order went first, that sync would come after it. The same kill would then leave a trace that refuses the payment in every directory, until it is deleted by hand. Without the sync, a power cut could do that to a command that had succeeded.
The trace could first be given a name that counts only until the machine stops, as the order is. That would shrink the gap to two calls, but changes all that reads a trace, and we have not tried it.
Nothing closes the gap: some deletion is the last, and a kill of both processes between that and the exit leaves what a success leaves. A `--reference` is safe, since its order and its trace are never deleted.

**The test.** `TestAJobThatIsKilledBetweenItsTraceAndItsOrderPaysOnce` is expected to fail. It cannot hold a command in that gap, so it puts the files as such a kill leaves them. A fix that changes the order of the steps must change that too.

## The fix

[The command no longer guesses](../payment-names.md). A retry that finds no file still finds the payment in the ledger, and exits 3. The proof is `TestAJobThatIsKilledAroundTheDeletionOfItsOrderPaysOnce`.
