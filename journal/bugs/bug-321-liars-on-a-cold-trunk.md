# Bug 321: liars on a new and distant trunk can have its tunnels fail

This was closed when [the relays went](../deleting-the-relays.md#the-bugs), which names its test. The rest tells how it stood before.

**How it showed.** In the attack on [bug 175's fix](bug-175-liars-depose-a-starved-leader.md). Three members ran in one process, over the kernel's own TCP with BBR and a delay line. One follower was put on its trunk by hand, and 100 relays each sent a proof's worth at once.

| round trip | on the trunk | on connections of their own |
|---|---|---|
| 100 ms | no failure | no failure |
| 200 ms | tunnels failed in the first burst, and none in the next two | no failure |

It is easier than that showed. With 200 relays that each sent 15 KB, and the leader's markers in each, the accounts failed none at 40, 60 or 80 ms. They failed 153 at 100 ms, 175 at 140 ms, and 180 or more at 200 ms.
On connections of their own none failed at 200 ms. Each figure is from one or two runs.

**The cause.** Each connection begins with ten packets in a round trip. A trunk has that once for all its strands, so 4 MB take eight round trips, and the accounts allow a tunnel 480 ms.

**What it can do.** It needs a slow handshake first, and BBR keeps what it has learnt, so it works about once for each trunk. Where BBR is not allowed, it may work after each pause.
Three such followers would stop the ticks and have the leader hand over, which lengthens a withdrawal. With fewer, an honest seat that is relayed on that trunk may lose a tick, as when its path breaks. Neither step was run.

**The test** is `TestLiarsWhoShareANewAndDistantTrunkCannotHaveItsTunnelsFail`, on a simulated clock, with its control.

The markers are late too. One took 1.3 to 1.7 s at 200 ms, which is about their limit, so a change to the accounts alone might only move the failure.

**A fix was built, and not kept.** A trunk with a round trip of over 80 ms first carried up to 16 MB of padding, for up to 14 round trips, and took no strand until that had left. No rule for judging a tunnel changed.

| 200 relays on the trunk | tunnels that failed |
|---|---|
| single bursts of 15 or 40 KB each, at 200 ms after 12 s of quiet, and at 300 ms | none |
| 15 KB each in 18 rounds, at 100 ms | none |
| 40 KB each in 18 rounds, at 200 ms | 23 in one run, and none in two |
| one burst at 200 ms, with CUBIC in the place of BBR | all |

The cause of those 23 was not found. BBR cuts its window to four packets about every 12 s. But the two cores may also have been too few, since 58 tunnels failed under that load on connections of their own.

It was not kept because it only moves the weak moment. For about 17 round trips after a dial there is no trunk, so [bug 175](bug-175-liars-depose-a-starved-leader.md) is back just when a replica has restarted and its seats all call.
If strands were let in sooner, they would wait behind the padding. And a thin link with a long queue looks far, so it would be sent padding while its replica is catching up.

**What was weighed, and not built.**

- Judging a strand by what its whole trunk has brought. A path could then slow the trunk, liars could fill it, and the honest seat's backing would wait with no report.
- Making no tick while a strand is late, and forgiving it a few times. Liars can open the window in several steps, and each would cost a round or two. That is as long as the change of leader that it prevents.
- Several trunks to a far peer. Each doubling saves only one round trip.
