# Bug 10: a command that was stopped paid again

**How it showed.** A script gave each try of one $10 transfer 5 s with `timeout`, while a watcher was down. Four tries paid $40.

**The cause.** SIGTERM cut short the wait for a verdict. The command took that for a finished report, deleted its order and exited 0, but `timeout` reported a failure.

**The fix.** A command whose context has ended fails and keeps its order, whatever it has printed. The deletion was followed by a sync, during which any signal had the same effect.
Now the sync comes first, and is of a name under which the order counts only until the machine restarts. The command then looks for a signal once more, unlinks the file, and exits on the spot. Returning through `main` took 4 ms more, in which random signals still paid twice.

**The test.** `TestAScriptThatStopsAndRetriesACommandPaysOnce`, `tools/repro/stopped-command.sh`, and `TestAnOrderOutlivesACommandThatIsStoppedWhileDeletingIt`.

**What it cost.** Nothing in time. No file can be deleted in the same instant as its process exits, so a kill in the moment between the two, or a power cut at the very end, still loses the order.
The kill is [bug 303](bug-303-a-kill-in-the-last-instant.md). The power cut is part of [bug 108](bug-108-a-caller-that-leaves-no-trace.md), which is open.

**What failed.** Deleting without a sync closes the same gap, but a power cut could then bring back an order that had been reported, and the next equal payment would not be made.

**The attack on the fix.** On real processes, `timeout` with random limits still paid twice, when it fired as the command was exiting. That is [bug 105](bug-105-timeout-fails-a-command-that-is-exiting.md).
