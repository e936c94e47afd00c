# Saying which limit binds

**The problem.** While [the guard](sustained-rate.md) stopped all transfers for 500 s, `/readyz` said ready, the forecast was not delayed, and `Rates` quoted a tip that could not help. Of 25 ordinary transfers, 13 expired after 171 s with no reason given. No metric had "guard" in its name.

| option | verdict |
|---|---|
| New reasons, such as `guard_full` in place of `busy` | No. Released clients cannot read a new reason, and they rightly retry `busy`. |
| The leader states the limit in the log, beside the rates | No. That entry's form is frozen, so older editions, which stop the longest, could not have it during a rolling upgrade. |
| **Every replica asks its own ledger, and the stated rates cover the rest** | Chosen. The ledger knows its guard and its epoch exactly. Full blocks and missing fuel show in the rates, and short disks in the replicas' own reports. |

The limit is worked out once for each block, since a flood of refusals would otherwise take the ledger's lock for each. It is a field beside the refusal, so old clients are unchanged.
The time is an estimate, from the forecast of the oldest pending epoch. The limits that bids decide have no end but a fall in traffic, and say so.

`/readyz` still says ready, since every replica has the same limit, and a load balancer could only make things worse. The forecast's heights are still those of a withdrawal that the next block saves.

**What is left.** A refusal names the limit that binds when it is given, which may not be the one that the move waited for. A move that waits in the pool hears nothing until it leaves, so the command asks `Rates` meanwhile.
Both clients return the field from `Rates` and `Status`, but neither adds it to an error, and the wallet page does not show it.
