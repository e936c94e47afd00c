# Bug 5424: a successor whose machine had gone off counted as connected

**Who found it.** A model's test of the fix of [bug 5070](bug-5070-safe-to-stop-asked-another-chain.md).

**How it showed.** On a quiet chain, `safe-to-stop --successor` agreed for 203 s after the successor's only machine had lost its power. `SeatHasNoValidator` reads the same count.

**The cause.** Such a machine closes nothing, and TCP goes on trying for minutes.

**The fix.** A connection is not counted once its heads have gone unacknowledged for eight of their periods. It is not closed, so nothing changes in who is heard.
A validator that has hung on a running machine still counts, until an epoch closes.

**The test.** `TestAMachineThatHasGoneOffIsToldFromAQuietOne`.

**What it cost.** One system call for each connection, as often as heads are sent.
