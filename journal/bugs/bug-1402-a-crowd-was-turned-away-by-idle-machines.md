# Bug 1402: half-idle replicas turned a crowd away

**Seen.** With one replica of five dead, 10,000 connections a second saw a p99 of 32 s.

**Causes.** Two limits lay close together, so lifting one did not show.

1. A connection takes 0.65 to 1.1 ms of a turn on those machines, and about a fifth of a turn's time is lost in handing it on. The two turns of 8 cores carry about 2,000 a second.
2. Heavy hosts' quarter was weighed in time plus bytes. A user spends mostly time, on several cores at once, and a download only bytes. So downloads of old blocks took 48% of the strangers' link, which leaves room for about 2,400 users a second.

**Fix.** A replica of 8 to 16 cores has four turns. Other nodes keep a quarter of their cores, since a validator needs the rest to recover. The two kinds of host are weighed by whichever they fill more, the turns or the link.
The bound on callers who have yet to start was set for one turn. It is now 512 for each, up to half of the places, so that a block's 5,000 answers do not overflow it.

**What it costs.** A flood can take half of such a replica's cores, where it took a quarter.

**Tests.** `TestDownloadsLeaveUsersThreeQuartersOfTheLink` failed before, with 0.52. `TestAReplicaOfEightCoresTakesInHalfASecondOfACrowd` pins the rest. [The runs](../own-connections.md) have the figures.
