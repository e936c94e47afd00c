# One fast clock must not pin applications' time

**The problem (bug 3321).** Applications see a block's time, and the ledger [never lets that fall](kernel-on-the-ledger.md#time). It was the leader's wall clock. So one block with a call, from a leader whose clock was a year fast, closed every auction, and then stopped time for a year.
Nothing could mend that, since applications are immutable and the clock is in the ledger's state.

| option | |
|---|---|
| Let the time fall again. | The auction still closes early, and applications must then cope with time that goes back. |
| Let the clock rise by at most twice a block's time in each block. | It is a pure rule, and needs no network. But a fast leader still gains a day for each day that it leads. And after a night's outage the clock is wrong for a day, with every clock right. |
| Have followers refuse a block from the future. | A follower cannot refuse what Raft has committed, and one with a slow clock would stop. |
| Have the leader hold calls back while its clock is fast. | Calls then stop until it hands over, for a fault that costs nothing to correct. |
| **A leader that is over 5 s ahead of the replicas' median stamps the median.** | The cause is gone, and no rule changes. |

Each replica asks its peers the time every 30 s, and carries the answers forward by its monotonic clock. So a new leader needs no round trip, and notices at once if its own clock is set.
A clock within 5 s is used as it is, so on a healthy chain no block's time changes. This is done only under the kernel, since nothing else depends on the time for good.

## What we nearly got wrong

- **Machines that wake from images with their memory** all leap ahead together, and that leap is how [a restore shows](naming-a-history.md). Old readings would have hidden it for up to 30 s, and put the blocks between in the wrong history. So a leader that seems fast asks again before each block.
- **With two clocks nobody can tell which is wrong.** Taking the earlier would let one slow follower put a right leader's blocks a year back. So it takes three, and with fewer the leader's own stands.

In a simulated cluster of three, the leader's clock leaps a year ahead, and none of 40 blocks shows it. No real machine's clock was set.

## What is left

Most of the clocks together can still pin the time, and so can the leader of a chain that has only one or two replicas. A replica that starts with a fast clock, and leads before two peers have answered it, is believed.
