# A validator that cannot reach the leader, or reaches it slowly

**The problem.** A follower relays a seat that is cut off from the leader, but nobody had tried that under attack, nor a relay that works and is slow. We put the real ports and the real seat on bad paths,
with blocks of 0.4 s and 500 splits due in each round, while 19 other seats downloaded and called for relays. The table gives the ticks that left out a move before five in a row did not. Each is one run.

| the direct path | two of the three relays | before | after |
|---|---|---|---|
| cut | sound | 0 | 0 |
| cut | cut | 3 | 3 |
| cut | slow | 8 | 3 |
| slow | sound | 4 | 2 |
| slow | slow | 26 | 8 |
| swallows answers | sound | all, for 30 s | 4 |
| is reset at the first answer | sound | all, for 30 s | 2 |

**There were two causes.** The seat judged a link by the bytes that TCP had not acknowledged. A follower acknowledges what the leader has not seen, as does anything on the path, and delay leaves no such bytes at all.
And each new link sent a backing, which takes the turn. So a broken path that still let calls through took the turn from a relay that worked, again and again.

**The leader now says when a connection has missed a tick,** in its next head. It is the only one who knows. That replaced the seat's timer, its guess at a new link's speed, and the call that read the kernel's queue.
We thought of having the leader reset such a connection instead. But the fault may be the oracle's, and its work would then be thrown away. The seat ignores a miss while its oracle is busy. ([That, and trusting any link that brings heads, were both mistakes.](stealing-rounds.md#a-second-attack-on-badges-and-detours))

**A new link stands by** while an older one to the same replica is sound. After a miss the seat calls both ways, so the direct path and the next follower take turns until one carries a round. A link that ends counts as a miss too.
We did not keep a relay ready at all times, though that is simpler, because every seat would then hold a tunnel at the leader.

**In a whole drill,** with blocks of 2 s, 3,184 nested lies and every flood of the seats' port, a temporary patch made the validator drop each direct connection to the leader. The best lie reached 0, as it did without the patch.
With three of the four relays also 250 ms late each way it reached 1. Both waits were 140 blocks, with a window of 110. The validator had only five moves to make, so this shows that the floods do not starve a relay, and no more.

The largest lane takes a seat that is 100 ms away 1.70 s through a follower that is beside the leader, and 1.73 s directly (`BenchmarkALaneFromAfar`).

**What is still open.** A bad path is found only by losing a tick or two on it, and those count as censorship. A seat's first relay to a new leader is always refused, since learning the leader's ticket uses up
the follower's one call a second. A relay that works is kept after the direct path has healed.
