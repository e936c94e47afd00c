# Bug 1123: one host's receipts for balances took every core

A balance's proof reads and hashes a whole part. The public port charges its caller for that. But with `majority` the four peers repeat it on a port that times nobody, for 16 callers at once from each replica.
Those 16 places were also the ones that "expired" needs.

A replica now gathers one balance at a time, in a queue of their own. It then rests for four times as long as its proof took, for each replica.

One host kept 1,000 such calls open against a devnet on four cores. Another host paid and asked for receipts. These are single runs.

| | before | after |
|---|---|---|
| the other host's receipts | 5.4 s and 9.8 s | at most 0.05 s, of 12 |
| its slowest payment | 0.65 s | 0.26 s |
| blocks a second, of 4 | 3.1 | 4.1 |
| cores that the five replicas used | 2.7 | 1.5 |

An honest receipt for a balance still waits behind such a flood. No payment needs one. Caching a part's tree would make proofs cheap, but a flood could ask for more parts than the cache holds. [A later cache](../timing-receipts-and-calls.md) holds them all.
`TestReceiptsForBalancesTakeTurnsAndHoldUpNoOther` covers only the queues, and no test repeats the flood.
