# Bug 107: payments that were left to run in the background were swallowed

**How it showed.** A job ran `kestrel pay ... &` and ended. Its first payment was made. The next run said that an earlier one had made the move, and exited 0, as every later one would have.

**The cause.** [Bug 11's fix](bug-11-first-try-lives.md) took any parent that had ended for one that had given up. No run ever counted as heard, so the order was never deleted.

**The fix.** A parent that exited with 0 has not given up. One that had gone before the command could watch it has not either, if the command was started with `&` or `nohup`, which shows in the signals that it ignores.

**The test.** `TestEachPaymentThatIsLeftToRunInTheBackgroundIsMade`.

**What it cost.** A script that itself runs in the background passes those signals on. If it is killed in a command's first milliseconds, and that command ends before the retry begins, the retry pays again.
Before Linux 6.15, a parent that ends while the command runs still counts as having given up. Both are part of [bug 108](bug-108-a-caller-that-leaves-no-trace.md).

**What was not taken.** Forgetting such an order after some hours would pay twice for a retry that comes later.

**The attack on the fix** was only read, and **found that payments can likely still be swallowed, on any kernel.** A parent that has exited with 0 is only `Ended` until its own parent waits for it, and `GaveUp` counts that as giving up.
Some callers, such as cron and Python's `subprocess.run` when it captures output, wait only once the output is closed, and the command holds that open.
So a job runs `kestrel pay ... &`, works for a moment, and exits. The order is kept, and the next run reports that payment and makes none.
Not counting `Ended` for a command in the background would close it, as would reading the exit status that `/proc` shows for such a parent.
A test then showed it, and the second way was taken: see [bug 146](bug-146-a-job-that-nobody-had-waited-for.md).
