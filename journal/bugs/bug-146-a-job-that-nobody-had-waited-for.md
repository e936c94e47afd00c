# Bug 146: a job that nobody had waited for was taken to have given up

**How it showed.** A job ran `kestrel pay ... &`, and exited with 0 a moment later. Its caller, as cron does, would wait for it only once its output was closed, and the command held that open.
The order was kept, and the next run reported that payment and made none.

**The cause.** [Bug 107's fix](bug-107-background-payments-were-swallowed.md) asked the kernel how the job had ended by a call that answers only once the job has been waited for.

**The fix.** Until then, the command reads the exit status from `/proc/PID/stat` (`internal/sys/caller`).
Whoever may not inspect a process is shown a status of 0 there. So 0 counts only if the field `wchan`, which is hidden by the same rule, is not 0.

**The tests.** `TestAJobThatNobodyHasWaitedForIsJudgedByHowItEnded`, whose case "it ends well" failed before, and `TestAnExitStatusThatIsHiddenIsNotTakenForSuccess`.

**What it cost.** One small read for each caller that has ended. If the job is another user's, or `/proc` is hidden, it still counts as having given up, which is part of [bug 108](bug-108-a-caller-that-leaves-no-trace.md).
Older kernels fill in `wchan` in other ways, and none was tried.

**What was not taken.** Overlooking such an end for every command in the background would pay twice when the job was killed and is run again. The test has that case too.

**The attack on the fix** was only read. It found no way for a killed job to pass for one that ended well, but it **found a narrow twin, which would pay twice.**
The keeper of [bug 105](bug-105-timeout-fails-a-command-that-is-exiting.md) inherits its pidfds without their numbers, so it cannot read `/proc` for them.
A program starts `timeout 5 kestrel pay ...`, and waits for it only half a minute later. The time runs out as the command exits, and `timeout` ends with 124.
After 20 s the keeper sees only that it has ended, and leaves the order deleted. The program then reads 124, tries again, and pays again. Giving the keeper the number of `timeout` would close it.

That twin was fixed as bug 149. A second reading found no other.

**On real processes,** 50 payments were left in the background by jobs that ended well, failed or were killed, and were run again unless they had ended well. Half were under `timeout`. One of those was made twice.
That run did not record whether the job outlived its command, which is then bug 108. When the ledger was paused until each job had ended, 14 payments under `timeout` took 25 runs, and each was made once.
