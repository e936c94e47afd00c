# Bug 106: a command paid again when its caller's caller was killed

**How it showed.** A shell ran a script, which ran the command. Only the shell was killed. The first try ended and deleted its order, and the retry paid again.

**The cause.** [Bug 11's fix](bug-11-first-try-lives.md) watched only the command's parent.

**The fix.** The command also watches each elder in its process group (`internal/sys/caller`), and keeps its order if one has ended and is not known to have succeeded.

**The test.** `TestACommandWhoseCallersCallerHasGoneLeavesItsOrder`.

**What it cost.** If an elder fails during a payment and the script goes on, its next equal command reports that payment, says so, and makes none.

**What was not taken.** Watching every elder would have a user's logging out swallow a payment of a script under `nohup`. An elder that had gone before the command began looks like the parent of any daemon, and is part of [bug 108](bug-108-a-caller-that-leaves-no-trace.md).

**The attack on the fix** was only read, and **found a likely double payment.** `timeout` makes a process group of its own, so `caller.Watch` stops there, and never watches the script above it.
A script runs `timeout 60 kestrel pay ... >log`, and is killed. The command succeeds, `timeout` exits with 0, and the order is deleted. The script is run again, and pays again.
Going on from `timeout` to its parent, and the elders in that one's group, would close it.
A test then showed it, and that was done: see [bug 145](bug-145-the-script-above-timeout.md).
