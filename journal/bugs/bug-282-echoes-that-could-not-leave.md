# Bug 282: echoes that could not leave filled a beacon

**How it showed.** In the attack on [bug 228's fix](bug-228-small-datagrams-filled-a-beacon.md). A real beacon was sent datagrams that seemed to come from absent hosts on its own network.
At 100 a second, which is 1 Mbit/s, it returned 459 of 600 probes. At 2,000 it returned 24. A loss of one in twenty stops every tick.

**The cause.** An echo for such a host stays in the socket for 3 s, while the kernel looks for it. There was room for about a hundred. The socket for hails was already guarded against this.

**The fix.** A socket that is full is closed and opened again. The same beacon then returned all 600 at both rates.

**The test** is `TestEchoesThatCannotLeaveDoNotFillABeacon`.

**What it cost.** The probes that wait in a socket when it is replaced are lost, so a flood that almost outruns the process does a little more harm. A beacon that cannot open its port again exits, and its unit restarts it.

**The attack on the fix.** It was only read, and nothing was found. Whoever can reach a beacon's port can still flood it, so the runbook has it admit only the replicas.
