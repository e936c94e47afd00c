# Bug 145: a command paid again when the script above `timeout` was killed

**How it showed.** A script ran `timeout 100 kestrel pay ... >log`, and was killed. The command succeeded and deleted its order. The script was run again, and paid again.

**The cause.** [Bug 106's fix](bug-106-a-callers-caller-was-killed.md) watched elders only within the command's process group, and `timeout` makes a group of its own.

**The fix.** From any `timeout` that it watches, the command goes on to that one's parent, and to the elders in the parent's group (`internal/sys/caller`).

**The test.** `TestACommandUnderTimeoutWhoseScriptWasKilledPaysOnce`. Four of its cases failed before. The fifth, with `--foreground`, makes no new group, and passed.

**What it cost.** A command under `timeout` now has the costs of bugs 106 and [107](bug-107-background-payments-were-swallowed.md), as any other does.
So before Linux 6.15, a script that runs `timeout ... kestrel pay ... &`, and ends while that runs, counts as having given up. Its next equal command reports the payment, says so, and makes none.

**What it cannot do.** `timeout` is known by its name, so the walk still stops at any other program that makes a group, such as `setsid` or a shell with job control.
A script that was killed before the command began to watch is not seen either. Both are part of [bug 108](bug-108-a-caller-that-leaves-no-trace.md).

**The attack on the fix** was only read, and found no way beyond those above.

**A second attack,** on real processes, killed the script from 3 to 80 ms after its start, and ran it again. Under `timeout`, alone or below `flock`, `nice` or `xargs`, 33 of 56 such tries paid twice, all of them killed within 60 ms.
That fits the limit above: the command had yet to begin watching. Taking an orphaned `timeout` for a caller that gave up would swallow payments that are left in the background, since `timeout` hides the signs of `&`. `--reference` needs no guess.
