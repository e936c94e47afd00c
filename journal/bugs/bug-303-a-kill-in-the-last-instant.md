# Bug 303: a command that was killed in its last instant paid again

**How it showed.** On real processes, each of 20 commands was killed as soon as it had deleted its order. From 5 to 8 had yet to exit, so they failed, were run again, and paid again.

**The cause.** No file can be deleted in the same instant as its process exits. This was counted as part of [bug 108](bug-108-a-caller-that-leaves-no-trace.md), but it does leave a trace on the machine: the command's own exit status.

**The fix.** Every command that deletes an order leaves a [keeper](bug-105-timeout-fails-a-command-that-is-exiting.md), and not only one under `timeout`. It puts the order back if the command did not exit with 0.

**The test.** `TestACommandThatIsKilledInItsLastInstantPaysOnce`.

**What it cost.** One more short process for each move without `--reference`, which the next equal command waits for. It is an orphan, so a container needs a first process that reaps, or it gains a zombie with each such move.

**What it cannot do.** It needs Linux 6.15, and a keeper that is not killed too. A caller that reports a timeout though the command exited with 0 leaves no trace. Those stay part of bug 108.

**The attack on the fix.** On real processes, a keeper held its caller's open files, which is [bug 351](bug-351-a-keeper-held-its-callers-lock.md). Its output was never the caller's pipe.
Older kernels were only read: before Linux 6.13 no keeper is started, and on 6.13 and 6.14 one that cannot learn the status leaves the order deleted.
The zombies stay. A keeper must outlive its command, so only another process can reap it, and going without one would pay twice. A command with `--reference` leaves none.
