# Bug 3340: wrong ends refill an empty bucket

It delays users, and cannot confirm a lie.

**How it showed.** In `broken-seats`, seats that were five blocks slow held each epoch for seven, where six were expected. That was first put down to a lack of cores, since a quiet run with no other broken seat gave six.
But the small scenario did the same on a simulated clock.

| beside a seat that is three blocks slow, one with an empty bucket that | blocks from a close to its payout |
|---|---|
| never votes | 4 |
| votes for wrong ends | 7 |

**The cause.** A seat's ends count until they differ from a claim that has stood for the short grace of four ticks. So while another seat is slow, one that votes wrongly is not late, and its bucket refills.
It is then an elector again, and nothing is settled until the claim has stood and those tokens have drained. That takes seven blocks at the reference constants.

Refilling an empty bucket only by confirmed votes would be no mend, since liars could then keep a returning honest seat out by delaying each epoch.

**The mend.** For a seat with no whole token, a claim tells against its vote at once. The short grace is there so that a lone lie costs an honest seat no tokens, and an empty one has none to lose.
An honest seat that comes back still refills: its vote agrees with the true claim, or there is no claim, or its own claim makes every vote count.
A mistaken seat can still refill while no validator has claimed the epoch.

**Tests.** `TestWrongEndsRefillNoEmptyBucketThoughAnotherSeatIsSlow` failed before, and `proofs/votes` plants the error. `broken-seats-small` showed the bug only in some runs, by its limit on the slow seats' wait.
