# Offers and a full window, on 200 machines

## The questions

Drills on one machine pay a withdrawal [in the block that saves it](the-offer.md), and keep 10,000 moves a second beside a holdout. They leave three questions open, because 199 of their seats are stand-ins that share one execution, and their replicas share one loopback.

1. Do 200 real validators in three sites all vote within an offer's wait, at 1,000 withdrawals a second?
2. At 10,000 a second, where nothing is offered, does the last vote come before the next block?
3. With a full window pending and two replicas down, how long do wiped validators need, when all 200 download at once over gigabit links?
