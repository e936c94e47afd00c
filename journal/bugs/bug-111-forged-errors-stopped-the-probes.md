# Bug 111: forged errors stopped the probes

The fix of [bug 5](bug-05-floods-that-no-counter-showed.md) caused this halt.

**How it showed.** A stranger who saw no packet and had no key sent each replica about 200 kbit/s. The lead went from one to another, and in his first 68 s three ticks were made.
With the fix, no replica counted a jam.

**The cause.** A probe was as large as the kernel believed that its path allowed. The kernel believes any ICMP error that names an open UDP port, and the shipped firewall must let those in.
Every 2 s the stranger took a byte off each path, so the kernel sent each probe in two fragments. He also kept each kernel's room for fragments full.

Most kernels let such an error shrink a path to 552 bytes. Probes that small can pass a queue which drops full packets, in simulation. In one real run with such paths the probes still saw the flood, and the lie reached 1.

**The fix.** A probe is a packet of 1,280 bytes, whatever the kernel believes, and the kernel is told to disregard those errors when it sends one.

**The tests.** `TestWhatAStrangerTellsTheKernelOfAPathNeitherShrinksNorSplitsAProbe`, and `tools/repro/flooded-link.sh forged`.

**What it cost.** A probe is a seventh smaller than a seat's largest packet. In a simulation of queues of 8,000 and 25,000 bytes, we found no steady flood that passed such probes and lost those packets. On real processes, one that was tuned to their size gained the lie nothing, and both pulsed floods of bug 5 still stopped the clock.
Probes now also cross a tunnel that drops full packets and says nothing, which would have stopped the clock.

**The attack on the fix** was only read. No way was found to shrink or split a probe, over IPv4 or IPv6.
A flood can be sized to leave a queue that counts bytes room for a probe and none for a full packet. That should hide it only if the queue seldom holds two probes, and so drains in about 0.1 ms. No such link was tried.
