# Two validators for each of 200 seats, on real machines

## The questions

[The last run](offers-on-200-machines.md) had one validator for each seat, and missed both targets for the p99, since one stalled machine in 200 delays everyone. The default is two. One machine cannot run 400 real validators at speed.

1. Does the second validator bring the p99 within 2.5 s at 1,000 withdrawals a second, and 4.5 s at 10,000?
2. What does it cost the replicas, which must now send every offer and every block twice as often?
