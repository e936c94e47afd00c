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

## The answers

Runs 6 and 7 had four turns and [the fairer share of the link](bugs/bug-1402-a-crowd-was-turned-away-by-idle-machines.md). The later ones, on other machines, also had the longer queue, [the random stride](bugs/bug-1403-a-dead-replicas-share-fell-on-one.md) and [the early keepalive](bugs/bug-1404-a-lost-reset-cost-fifteen-seconds.md).
Those two changed the load's users as well as the clients. Every run had a fresh chain and default settings but for `shared`, and in each the leader was killed for good.

| run | offered a second | save p99 of an epoch, s: before the kill | at it | after it | longest gap, s | |
|---|---|---|---|---|---|---|
| 6 | 10,000 for 60 s | 2.5 to 4.1 | 8.5 | up to 50 | 2.9 | **It failed.** The hosts of two of the four survivors stole 3 to 5 of their 8 cores. Most blocks were no ticks. |
| 7 | 20,000 through gateways for 195 s, and then 10,000 | | | | 3.2, between commits | The guard bound after 4.3 million, for 7 minutes. |
| 8 | 10,000 for 60 s | 2.3 | 4.2 and 6.3 | 2.5 | 3.2 | All were saved. One block was no tick. A replica used 2.5 to 3.8 cores. |
| 9 | 15,000 for 60 s | 2.5, and once 3.1 | 12.4 | up to 52 | 3.1 | All were saved. The four survivors took 11,600 a second, and the ticks went on. |
| 10 | the same, with the load as it was before | 2.5 | 4.8 | up to 34 | 2.6 | Likewise, at 14,100 a second. |

Runs 6 and 8 differ in machines as well as code, so they do not say what the later changes gained. Every answer of runs 6, 8, 9 and 10 was checked. We gave up on the check of run 7's whole chain after 100 s.

**Overload.** Run 10 made the clients' changes look harmful, so five short runs took turns at 15,000 a second on four replicas. The blocks took 13,000 and 13,600 a second with both changes, 14,100 and 13,400 with the stride alone, and 13,400 with neither.
So the rate stays near the machines' limit, and neither change clearly moves it. **The waiting is still unfair.** Those who are turned away keep no place in any queue, so some wait ten times as long as the backlog explains.
With 20,000 files a replica holds 10,000 callers. A gap of 3 s overflows that, and those who have been in for 3 s are put out though their moves are in the pool. We did not try more files, or longer pauses between tries, which would cost users their share of the draws in a flood.

**Nothing was lost in a stopped run.** After run 8 we killed five loads 12 s into another 10,000 a second. The old checker reported `lost` and `wrong_read` for each. Once the missing blocks had been fetched, all 93,412 of the answers beyond their ends were right ([bug 1400](bugs/bug-1400-a-stopped-load-looked-like-a-loss.md)).

**The stall was the guard** ([bug 1401](bugs/bug-1401-the-steady-rate-was-a-burst.md)), as far as run 7 can speak for run 5. There the pool stayed full, orders expired and users kept calling, and a block took about 10 ms to build. Four of a further five loads ran out of files or ports.

**The gap of 14.2 s was most likely our own restart.** The checker gives the longest gap since block 1, and all five replicas had been restarted before run 4. On `a449c5c1`, after 2.7 million withdrawals, restarting them with no pause left 10.8 s. The pool, the snapshots and the downloads were wrong guesses: run 7 had them all.
