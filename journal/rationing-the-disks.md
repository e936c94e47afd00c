# Rationing the disks

**The problem.** Full blocks fill 4,000 GB in about two days, and withdrawals were then refused for the rest of the 30 ([bug 2067](bugs/bug-2067-full-blocks-outgrow-the-advised-disk.md)). The longest games take 3,170 GB of that, so users can have about 700.

| option | verdict |
|---|---|
| Advise 95 TB. | Nobody would follow it. |
| Prune early. | An attacker could shorten the time for which a reference guards a payment. |
| Ration only paid moves. | Free withdrawals alone fill it: 8 million accounts, each hour, at 1,009 bytes, take 6 TB. |
| Always ration. | A larger disk would buy nothing. |
| **Ration once the room left is what a rationed retention needs.** | Chosen. |

**Why that is enough.** Take the last moment at which the disk was not tight. It then had room for a whole retention of rations and a tenth of the longest games, and after a retention all that is older is gone.

**Two token buckets,** so that paid moves take nothing from free withdrawals. Each holds 4,194,304 moves, which is more than the rules take at once, so an exodus goes as fast as before. A disk under 85 GB gets less.
They count moves and not bytes: a sale counts twice, and a call once more for each message of data.
The free one gains 256 a block, which keeps the stated wait of an hour for each half a million hostile accounts.

**Hostile accounts can empty the free bucket,** and would then slow an exodus to hours. So an account with no free withdrawal in the last 20 hours needs no token, though it spends one.
The bucket serves all 2^23 accounts in 19 hours, so its debt stays under one exodus.

**Who remembers the buckets.** No block says how much was rationed. A bucket in the leader's memory would be refilled by every election. So the replicas pass it on with their disks' states, every 2 s.

**Played** for three retentions, with the dearest moves and a tenth of the longest games, the archive peaks at 3,975 of the 4,048 GB that a formatted 4,400 leave it, and on an hourly chain at 826 of 928.
A first try counted a full outbox of pages in every game, and asked for 4,054 GB.

**What is left.**

- A restore from a backup fills the buckets again, which can cost 17 GB. So did [a restart of all replicas](bugs/bug-2893-a-restart-refills-the-ration.md), until each stored them.
- A leader of an earlier release rations nothing.

## When it begins

At first it kept room for all of the longest games, which [slowed users on empty disks](bugs/bug-2483-an-empty-disk-was-rationed.md). A month of ordinary withdrawals at the rules' steady rate takes about 2,550 GB. These figures are worked out, for a formatted 4,000 GB:

| room kept | users' room before the ration | verdict |
|---|---|---|
| rations and all the longest games, 3,839 GB | none | It holds everything, and is always slow. |
| half of the disk | 1,840 GB | The steady rate is cut after three weeks. |
| rations alone, about 575 GB | 3,100 GB | Any large dispute then has users refused. |
| **rations and a tenth of those games, 902 GB** | 2,780 GB | Chosen. In those three days liars burn all their bonds over 400 times. |

No rule gives both that rate and all the games on this disk: 2,550 and 3,170 GB do not fit, and nobody knows whether liars will come when the users' bytes are taken.

A disk with under twice that room keeps half of it, since it would otherwise be slow from its first block. Rationed users can still fill such a disk, and `DiskTooSmall` says so.
Half is of what the archive can use, so that other files on a developer's disk do not count as the archive's. With under 3 GB to spare users are always rationed, since a few full blocks come between two measurements.
