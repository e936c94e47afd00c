# Bug 158: junk from helpers excuses a delayed tunnel

This was closed when [the relays went](../deleting-the-relays.md#the-bugs), which names its test. The rest tells how it stood before.

**How it showed.** By reading the fix of [bug 9](bug-09-ticks-lost-beside-a-sound-path.md), which caused it, and then on a simulated clock. It was not run on real processes.

**The cause.** A tunnel is allowed more lag for every answer that the leader reads, so that liars who fill a follower's link cannot have its tunnels fail. Answers to repeated questions count, though most are never judged.
So 199 liars who each keep one proof due can raise the allowance from about 0.65 s in a round to about 6. Someone who also delays one follower's tunnel can then make each round seconds longer, and no leader hands over. No lie gains a tick.

**The test** is `TestJunkFromHelpersDoesNotExcuseATunnelThatIsHeldUp`, which is expected to fail.

By reading, the accounts fail a tunnel that brings nothing once its marker has been away for about 4 s, so not all of that allowance can be used. Bug 9's fix stays, since that bug was a theft.

**A fix was built, and not kept.** The accounts already ask 62.5 KB a second of each tunnel. So help was allowed to excuse only the time that a turn's own bytes need at that rate: what its line has brought, and one answer more.
The marked test then passed, and a marker was held for at most 1.7 s, at any pace of the junk. Liars who had spent one proof still gained 1.3 s, and 3.7 s with five. On a simulated clock, no tunnel failed that kept that rate.

But on a trunk the accounts do not ask that rate. A strand's bytes are announced only once they have had their turns, and a proof with the markers around it waits for about five.
This was measured with three members in one process, the kernel's own TCP with BBR, and a delay line. 395 strands each sent 200 to 400 KB, while five more each sent one proof. In no row did the accounts find a fault.

| the trunk | those five's slowest marker | the limit would have been |
|---|---|---|
| 10 ms, a gigabit | 0.65 s | 1.65 s |
| 10 ms, 400 Mbit/s | 0.85 s | 1.65 s |
| 110 ms, warm | 1.2 s | 1.65 s |
| 140 ms, warm | 1.8 s | 1.65 s |
| 200 ms, warm | 2.3 s | 1.65 s |

So liars could have had an honest seat's sound tunnel fail, which may cost it a tick. That is worse than this bug. Each row is one run, on two cores.
The attempt also sent all the markers that are owed in one write. Today each takes a turn of its own, and the first two rows are 1.6 and 3.1 s.

**What was weighed.**

- To leave those bytes out would let liars have sound tunnels fail.
- To limit the excuse only on a tunnel's own connection would pass the test, and stop nobody. Whoever delays a link can also drop one call, and so drive its tunnels onto the trunk.
- To excuse in full what comes through the same follower would suit the trunk. But each liar can send three proofs' worth through one follower, so the limit would still be 3 s.

[Bug 321](bug-321-liars-on-a-cold-trunk.md) is in another rule, which allows too little where this one allows too much. But the trunk's shared window stands in the way of both fixes.
