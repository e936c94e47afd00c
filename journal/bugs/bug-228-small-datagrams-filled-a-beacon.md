# Bug 228: small datagrams filled a beacon's queue

**How it showed.** A real beacon was paused and sent 1,000 datagrams of one byte, and then 20 probes. It returned none of those. So a stranger who outruns the process needs few bytes to stop the ticks. No running flood was tried.

**The cause.** The beacon looked at a datagram's size only after it had waited in the one queue.

**The fix.** The kernel drops whatever is smaller than a probe. The same beacon then returned all 20.

**The test** is `TestAStrangersSmallDatagramsTakeNoRoomAtABeacon`. The fix cost nothing.

**What is left.** A flood of full-sized datagrams at every beacon still delays withdrawals, as one of the leader's link does.

**The attack on the fix.** A real beacon lost a quarter of its probes to 1 Mbit/s of full-sized datagrams from forged neighbours. That is [bug 282](bug-282-echoes-that-could-not-leave.md), and is fixed.
