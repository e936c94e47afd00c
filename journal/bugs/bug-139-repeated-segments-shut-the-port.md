# Bug 139: one stranger's repeated segments shut a public port

**How it showed.** A stranger sent one segment 100,000 times, in about a second, and hung up. A port as narrow as a validator's then gave a user no answer in 5 s. By the sums it was shut for 14 s, and a replica's would be shut for good by 280,000 such packets a second.

**The cause.** [The fix of bug 36](bug-36-a-stranger-filled-the-outward-link.md) takes every packet that the kernel sends out of the share for which all strangers wait. The kernel acknowledges each repeat, and that needs no turn.

**The fix.** Bare acknowledgements are charged only as far as new bytes explain them. The others are one small packet for each of the stranger's own, which a closed port gives too.

**The test.** `TestAStrangerWhoRepeatsASegmentCannotShutThePort`, on a real port and kernel. It needs root.

**What it cost.** Those acknowledgements are outside the strangers' share.

**What is left.** Data that the kernel repeats is still charged to all, after it is sent. A caller who forges acknowledgements to draw many repeats might shut the port in the same way. One way was tried, below.

**The attack on the fix** On a real port and kernel, a stranger with a handmade TCP reported a loss, and then acknowledged an answer of 12 kB one byte at a time.
With BBR, CUBIC and Reno alike, Linux 7.3 sent 22 kB in all, and the next user was answered at once. Forged selective acknowledgements were not tried.
