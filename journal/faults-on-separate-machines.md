# A real loss of power, and a lost leader at 10,000 a second

One machine leaves two questions open.

1. **Does a real loss of power keep every saved move, and do payouts resume within 20 s?** A drill only kills the replicas, so the kernel still writes out whatever they had not synced.
2. **What does a lost leader cost at 10,000 withdrawals a second?** On shared cores, [three of four such runs](failover.md) were overloaded before the fault.

## The method

There were nine virtual machines of 8 cores on shared hosts. Five held the replicas, a few milliseconds apart. The others were 100 ms away, by the round trip: one for the load, and three for the witnesses and for six seats with two validators each.
So this does not time 200 seats. Each row is one run on a new trial chain of the default kind, with 3 million accounts, on the day on which edition 5 became the default.

    kestrel load --accounts 3000000 --zipf 1.1 --overdraft 0.01 --for 75s --per-s 10000 --own-share 0.1 ...
    kestrel check RECORD

The checker found no violation in any run, and every request was saved.

## A loss of power

The machines' disks dropped all that had not been synced. The load sent 2,000 withdrawals a second throughout, all through gateways. The three cuts were in one run.

| what lost power | the first block, after the last replica was started again | the first payout |
|---|---|---|
| all five replicas | 7.2 s | 8.8 s |
| those, the three witnesses and all twelve validators | 6.1 s | 9.6 s |
| all five replicas again | 7.1 s | 8.6 s |

**Both answers are yes.** No saved move was lost, no operator did anything, and the longest wait of any withdrawal was 21.8 s, with the outage. The validators found some of their files cut short, and fetched or computed the rest.
Most of the time passes before the first block. A new chain's first block took 6.9 s too, so that seems to be the cost of starting with 3 million accounts. We did not profile it.

## A lost leader

The figure is the worst epoch's p99 to be saved, as the user measures it, so it includes a round trip of 100 ms. The faults fell at various moments of a block, and were not aimed at the worst one.

| the leader | a second | faults | the worst epoch, and the next two | the limit at 5,000 a second | longest gap between blocks |
|---|---|---|---|---|---|
| is killed | 5,000 | 4 | **3.01 s**, 2.75, 2.70 | 3 s | 2.43 s |
| is killed | 10,000 | 3 | 3.29 s, 3.12, 3.10 | | 2.49 s |
| is cut off from everyone, for good | 10,000 | 1 | 4.59 s, 3.86, 3.64 | 4.5 s | 2.37 s |

**The first row misses its limit, by 8 ms.** A kill delays the next block by up to half a second. On top of that come the usual 2 s of waiting for a block, the round trip, and 0.2 s to build and commit it, or 0.5 s at 10,000 a second.
So the way to more slack is [a quicker block](where-the-time-goes.md#what-to-speed-up-in-order). Twice the load did not overload the four survivors, and hedging did not feed on itself.
