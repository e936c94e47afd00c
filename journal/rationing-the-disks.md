# Rationing the disks

**The problem.** Full blocks fill 4,000 GB in about two days, and withdrawals were then refused for the rest of the 30 ([bug 2067](bug-2067-full-blocks-outgrow-the-advised-disk.md)). The longest games take 3,170 GB of that, so users can have about 700.

| option | verdict |
|---|---|
| Advise 95 TB. | Nobody would follow it. |
| Prune early. | An attacker could shorten the time for which a reference guards a payment. |
| Ration only paid moves. | Free withdrawals alone fill it: 8 million accounts, each hour, at 1,009 bytes, take 6 TB. |
| Always ration. | A larger disk would buy nothing. |
| **Ration once the room left is what a rationed retention needs.** | Chosen. |

**Why that is enough.** Take the last moment at which the disk was not tight. It then had room for a whole retention of rations and games, and after a retention all that is older is gone.

**Two token buckets,** so that paid moves take nothing from free withdrawals. Each holds 4,194,304 moves, which is more than the rules take at once, so an exodus goes as fast as before. A disk under 85 GB gets less.
They count moves and not bytes: a sale counts twice, and a call once more for each message of data.
The free one gains 256 a block, which keeps the stated wait of an hour for each half a million hostile accounts.

**Hostile accounts can empty the free bucket,** and would then slow an exodus to hours. So an account with no free withdrawal in the last 20 hours needs no token, though it spends one.
The bucket serves all 2^23 accounts in 19 hours, so its debt stays under one exodus. On an hourly chain that rest is a week.

**Who remembers the buckets.** No block says how much was rationed. A bucket in the leader's memory would be refilled by every election. So the replicas pass it on with their disks' states, every 2 s.

**Played** for three retentions, with the dearest moves and the longest games, the disk peaks at 3,895 of 4,000 GB, and on an hourly chain at 537 of 600.
A first try counted a full outbox of pages in every game, and asked for 4,054 GB.

**What is left.**

- When all replicas are down at once, the buckets are full again. That can cost 17 GB each time.
- A leader of an earlier release rations nothing.
- A disk of just the advised size keeps its room for liars who never come, so steady traffic beyond the rations lasts only for the first 100 GB. Such a chain needs a larger disk.
