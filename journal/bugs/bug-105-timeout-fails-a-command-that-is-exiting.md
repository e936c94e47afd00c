# Bug 105: `timeout` failed a command that was exiting, and the retry paid again

**How it showed.** A script made 150 payments of $1, and retried each under `timeout` with random limits of 5 to 255 ms. They paid $159 with SIGTERM, $158 with SIGKILL, and $151 with `--foreground`.

**The cause.** A process takes some milliseconds to exit. If its time runs out then, `timeout` reports a failure, though the command has succeeded and deleted its order.

**The fix.** A command whose parent is `timeout` starts a keeper before it deletes its order (`internal/ui/wallet/keeper.go`). The keeper is in a session of its own. It learns from the kernel how `timeout` ended,
and puts the order back if that was a failure. An equal command waits for it, so a second payment that is meant is still made. The same script then paid $150 in each of the three ways.

A later run on crowded cores paid $151. The likely cause is a signal that killed the keeper before it had left the process group, so a keeper that dies in starting is now started again.
That cause is inferred, and no test shows it.

**The test.** `TestACommandWhoseTimeRunsOutAsItExitsPaysOnce`.

**What it cost.** Under `timeout`, one more process for each move, which the next equal command waits for. It is an orphan, so a container needs a first process that reaps.
Linux tells a stranger how a process ended only from version 6.15. On older kernels, under other timers, or if the keeper is killed, [bug 108](bug-108-a-caller-that-leaves-no-trace.md) remains.

**What was not taken.** A keeper that deletes the order once all is well would be killed with its container, and every second payment would be swallowed. One that listens for the signal would miss `--foreground`.

**The attack on the fix** was only read. No way was found past the keeper, but [the script that runs `timeout` was not watched](bug-145-the-script-above-timeout.md).
