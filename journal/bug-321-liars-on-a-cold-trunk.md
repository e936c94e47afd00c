# Bug 321: liars on a new and distant trunk can have its tunnels fail

**It is open.**

**How it showed.** In the attack on [bug 175's fix](bug-175-liars-depose-a-starved-leader.md). Three members ran in one process, over the kernel's own TCP with BBR and a delay line. One follower was put on its trunk by hand, and 100 relays each sent a proof's worth at once.

| round trip | on the trunk | on connections of their own |
|---|---|---|
| 100 ms | no failure | no failure |
| 200 ms | tunnels failed in the first burst, and none in the next two | no failure |

**The cause.** Each connection begins with ten packets in a round trip. A trunk has that once for all its strands, so 4 MB take eight round trips, and the accounts allow a tunnel 480 ms.

**What it can do.** It needs a slow handshake first, and BBR keeps what it has learnt, so it works about once for each trunk. Where BBR is not allowed, it may work after each pause.
Three such followers would stop the ticks and have the leader hand over, which lengthens a withdrawal. With fewer, an honest seat that is relayed on that trunk may lose a tick, as when its path breaks. Neither step was run.

**The test** is `TestLiarsWhoShareANewAndDistantTrunkCannotHaveItsTunnelsFail`, on a simulated clock, with its control.

**What was weighed, and not built.**

- Judging a strand by what its whole trunk has brought. A path could then slow the trunk, liars could fill it, and the honest seat's backing would wait with no report.
- Warming a far trunk with padding when it opens. That would help only with BBR, and megabytes would fill a thin link just when its replica is catching up.
- Several trunks to a far peer. Each doubling saves only one round trip.
