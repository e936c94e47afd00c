# Bug 575: an order was kept for a command that had its own, and swallowed the next payment

This is fixed, as the last section says. The rest tells how it stood while it was open.

Its first fix was undone.

**How it showed.** A tester who attacked the fix of [bug 555](bug-555-advice-to-name-another-directory.md) found it, on real processes, in 3 rounds of 3. Two equal payments were made with `--anew` in two directories, and both commands were stopped. Their plain retries overlapped, and both succeeded.
The next payment in the first directory then said "already made this move", and paid nothing.

**The cause.** A notice or a claim named the payment, and not the order. So the retry that ended first kept its order for the other, which had one of its own and deleted only that. Since the fix of bug 555, commands with `--orders-dir` post these too.

**The fix that failed** (`e4c7055`). Once a command had an order, its notice and its claim were for that order alone, unless it stood in for a command that had been refused. The tester's script passed.
But another tester got two double payments from it, in 9 rounds of 9, where the code before it made none. A command that had been refused twice paid on its retry. And a retry in an old copy of a directory was told to use `--anew`, and paid again.
To pay twice is worse than to say that no second payment was made, so we undid it. A fix must tell whether each claim's own command is alive.

**What was rejected.** The first could delete its order whenever the payment has another trace. But a command that had been refused for the first order would then take the second, whose own retry would pay again.

**Why bug 555's fix stays.** Without it, retries paid twice even with `--reference`.

**The tests.** `TestRetriesThatOverlapWithAnOrderEachLeaveNoneForTheNextPayment` is expected to fail. `TestAnOrderStaysForARefusedCommandThoughANewerOneHasAnotherOrder` has a case that any fix must keep.

## The fix

[The command no longer guesses](../payment-names.md). Each command deletes its own order as it reports it, and keeps none for another. The proof is `TestRetriesThatOverlapWithAnOrderEachLeaveNoneForTheNextPayment`.
