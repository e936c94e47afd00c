# What the kernel did to the drills' load

The kernel became the default guest, and scenarios that were written before it were not played again at full size. Playing them showed two faults, both in the load and neither in the product.

## Calls executed 85% of their steps

`weekday` and `ambush` kept every promise, but executed 1.135 and 1.023 billion steps, against floors of 1.33 and 1.2. `agree` and `holdout` have such floors too.

The old guest spent a call's whole allowance. Under the kernel an allowance is fuel, which bounds the steps from above: a turn of `loop` takes 17 steps for 20 fuel. The docs said that it executed all of it.

| option | result |
|---|---|
| Lower the four floors | No. Users' own scenario files would still fail, and the drills would be lighter. |
| A `loop` whose steps equal its fuel | It would hold only while some instruction's weight is exact. |
| **Give each call the fuel for its steps** | `agree` executes 1.141 billion, and passes with its file unchanged. A test holds the ratio to the built kernel. |

A scenario's own applications still get `steps_per_s` as fuel, since nobody knows what they will execute.

## The first minute was always the slowest

`sustained` had missed its p99 of 3 s, with 3.25 s in one minute, and I had suspected an upload of the state or the archive's compactions. The whole run of `sustained-holdout` pointed elsewhere. Its first minute had 2.85 s, and each of the other 29 had 2.14 to 2.18 s.

The leader's log showed a first block with nothing but the deployment, and a second with 3.3 s of moves. The load had sent nothing until its application was deployed, though its clock was running. A move is timed from when it is due, so the ledger was charged for the load's own wait.

With the mix, only calls now wait for the deployment. No limit, rate or seed changed. These are single runs of 30 s at 14,000 moves a second, with 3 million accounts and 200 seats, on six cores:

| | before | after |
|---|---|---|
| moves in the first three blocks | 4, 45,600, 30,646 | 11,696, 32,739, 28,195 |
| p99 to be saved | 3.41 s | 2.39 s |
| p99 from the request to the payout | 6.1 s | 4.24 s |

Starting the clock after the deployment would also have worked. But faults and lies go by the same clock, and some are aimed at the first epoch.
