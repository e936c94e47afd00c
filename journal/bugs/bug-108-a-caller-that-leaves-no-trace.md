# Bug 108: a caller that leaves no trace

This is fixed, as the last section says. The rest tells how it stood while it was open.

**How it shows.** A script on another machine gives up on a command, and no word of that arrives. The command succeeds and deletes its order, and the retry pays again.
The same follows a power cut in a command's last instant, or a timer other than `timeout` that runs out then. So does a kill then, unless [the keeper](bug-303-a-kill-in-the-last-instant.md) is there.
The other way round, a program that starts a command and ends at once is taken to have been killed, unless [it used `&` or `nohup`](bug-107-background-payments-were-swallowed.md). Each later equal command then reports the first payment, says so, and makes none.

**The tests.** `TestACommandWhoseRemoteCallerGaveUpPaysOnce` and `TestEachPaymentOfAProgramThatDoesNotWaitIsMade`, both marked as expected to fail.

**What was tried.** Each trace that a caller leaves on the machine is now read: a signal, a closed output, an equal command that is alive, the end of an elder ([106](bug-106-a-callers-caller-was-killed.md)), and the exit status of the parent (105 and 107).

**Why no guess can do the rest.** Take two histories. In one, the caller hears of the payment and asks for a second. In the other, the answer is lost beyond the machine, and the caller retries.
The command sees the same arguments, files, processes and times in both. So it acts alike in both, and either pays twice in the second or fails to pay in the first.

- Keeping each order for some time after its success swallows equal payments within that time, and pays twice after it.
- Refusing every repeat unless it has `--anew` stops scripts that work today, and moves the question to the retry of a command that has `--anew`.

Only the caller can tell the two apart, by giving each payment a name. A stored order is such a name, and both clients offer it. So is the output of `--print`, which can be sent any number of times.

**The fix, for a caller that gives a name.** With `--reference TEXT` the order has a directory to itself, and is never deleted (`wallet/reference.go`). Every later command with that text reports it, and one with another text is another payment.
No signal, process or exit status matters then. `TestPaymentsWithReferencesAreEachMadeOnceWhateverTheirCallersHear` plays both histories. It costs a small file for each payment, for good.

**Why the rest cannot be fixed.** A command without a reference could be made safe only by refusing to repeat a payment that it has reported. But three equal commands in a row must make three payments, as they always have, and as `TestACommandWhoseTimeRunsOutAsItExitsPaysOnce` and others demand.
On this machine, the first two of those are step for step the history of `TestACommandWhoseRemoteCallerGaveUpPaysOnce`, once `sshd` has read the output. No program passes both.
Likewise, two runs whose callers had gone before they began are either two payments or one that was tried twice. There the command pays once and says so, since a payment that is missing can still be made, and a second cannot be taken back.

**The attack on `--reference`.** On real processes, each of 40 references was run by three loops at once, killed at random moments, with and without `--anew`. Each paid once.
After its block was pruned, the same command sent nothing, with `--anew` or without. It then fails, and says that the move may have been made.
A later attack had a reference paid twice in two ways, now fixed: bugs [300](bug-300-a-liars-word-outlived-its-correction.md) and [304](bug-304-orders-were-found-by-a-files-name.md).

**The attack on the argument.** Someone else tried to refute it. It holds for the two marked tests, but it had been stretched over one case that it does not cover.

- A kill in the last instant does leave a trace, in the command's own exit status. That is [bug 303](bug-303-a-kill-in-the-last-instant.md), now fixed.
- The first marked test could be passed by keeping the order while the output lies unread in its pipe. That was not built. `sshd` does read it, so it would mend the test and not the bug, and it would swallow the payments of a caller that reads only after it has waited.
- The ledger cannot help, since it too sees the same calls in both histories.
- The argument rests on a choice: that an equal command, with no new word from its caller, is a new payment. Demanding a reference for every repeat would never pay twice, but would fail the second marked test, and each script that repeats a payment today.

## The fix

[The command no longer guesses](../payment-names.md). A retry finds its payment in the ledger, under a reference that is derived from the move, and exits 3. A second equal payment must say that it is one. We took the choice that the last point above turns down, since a refusal that says what to pass costs less than a payment made twice. The proof is `TestACommandWhoseRemoteCallerGaveUpPaysOnce` and `TestEachPaymentOfAProgramThatDoesNotWaitIsMade`.
