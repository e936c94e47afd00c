# Bug 158: junk from helpers excuses a delayed tunnel (open)

**How it showed.** By reading the fix of [bug 9](bug-09-ticks-lost-beside-a-sound-path.md), which caused it, and then on a simulated clock. It was not run on real processes.

**The cause.** A tunnel is allowed more lag for every answer that the leader reads, so that liars who fill a follower's link cannot have its tunnels fail. Answers to repeated questions count, though most are never judged.
So 199 liars who each keep one proof due can raise the allowance from about 0.65 s in a round to about 6. Someone who also delays one follower's tunnel can then make each round seconds longer, and no leader hands over. No lie gains a tick.

**The test** is `TestJunkFromHelpersDoesNotExcuseATunnelThatIsHeldUp`, which is expected to fail.

**No fix has been built.** To leave those bytes out would let liars have sound tunnels fail. To count only those that come through the same follower would cut the gain to about a fifth. Bug 9's fix stays, since that bug was a theft.
