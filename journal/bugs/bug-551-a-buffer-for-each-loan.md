# Bug 551: each open loan kept half a megabyte

**How it showed.** A tester who attacked the second fix of [bug 380](bug-380-a-seat-that-was-heard-and-had-no-parts.md) found it, on real processes. Under 198 liars, a follower that borrowed took 575 to 1,811 MB, where it had taken under 200.

**The cause.** A loan's request now stays open, to carry orders. For each such request the HTTP/2 client keeps a buffer as large as the server's frames, up to 512 KiB.

**The fix.** The peers' server asks for frames of 16 KiB. In the tester's own build with that size, 916 MB fell to 395, and 575 to 282.

**The test.** `TestARequestThatStaysOpenKeepsASmallBuffer` failed before the fix.

**What it cost.** Large requests between peers take more frames. That was not timed. A borrower under attack still takes about twice the memory that it did before bug 380's second fix.
