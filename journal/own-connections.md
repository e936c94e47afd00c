# Ten thousand connections a second

**The question.** Do five replicas of 8 cores hold 10,000 withdrawals a second when every user has a connection of their own?

One machine of 32 cores cannot tell. The replicas alone would have 40, the users' side of 10,000 handshakes a second needs about ten more, and loopback has no packets to speak of.
The smallest cluster that answers it is five machines of 8 cores, one for a validator, and enough for the load that none has over 20,000 open files.

## The first runs

They were at `a449c5c1`, on virtual machines whose links were tunnels with large packets. Five machines of 6 cores ran `kestrel load --own-share 1 --each-once --zipf 1.1 --parts 5`, with 3 million accounts and one seat.
The replicas named those machines in `shared`. All five runs were on one chain, in this order, so each load first fetched all the earlier blocks. Each p99 is that of the worst epoch of the worst machine.

| run | offered a second | fault | `public_cores` | save p99, s | longest gap, s | |
|---|---|---|---|---|---|---|
| 1 | 10,000 for 120 s | none | 2 | 2.4 | 2.0 | All were saved, and paid with a p99 of 8.2 s. A replica used 2.1 to 2.5 cores and 1 GiB. |
| 2 | 15,000 for 60 s | none | 2 | 38.9 | 2.0 | All were saved, at 11,900 a second. Each replica turned a million calls away. |
| 3 | 10,000 for 60 s | the leader is killed for good | 2 | 31.8 | 2.4 | All were saved. |
| 4 | 15,000 for 60 s | all five had just restarted | 4 | | | We stopped it after 130 s. Its checker reported lost moves and wrong reads, and those that we saw lay beyond the end of its record. |
| 5 | 10,000 for 60 s | the leader is killed for good | 4 | 78.4 | 14.2 | Saving nearly stopped for about 50 s. |

We guessed from runs 2 and 3 that the two turns were the limit. Runs 4 and 5 do not bear that out. The machines were gone before we had read those two, and so were their logs and records.

## The next questions

1. With downloads held to a quarter of the link, and four turns by default, do 10,000 a second hold while a replica is dead, and what happens beyond that rate?
2. What stops the blocks for 14 s when the guard binds, users keep coming, and the leader dies?
3. Do a random order of failover, early keepalives and a longer queue remove the tail that the answer to the first showed?

All need the same machines, for the same reasons. Each has a fresh chain, and every replica's metrics are kept for each second.
