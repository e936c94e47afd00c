# Bug 1140: short bursts kept the probes backed off

**How it showed.** We attacked [the probes' backing off](bug-701-the-links-fill-a-thin-link.md) in simulation. After one flood of 3 s, bursts that are too short to stop a running clock kept it from ever starting again.
Before three replicas that stops every withdrawal, for two fifths of the traffic that [bug 75](bug-75-lossy-bursts-stop-every-tick.md) needs. No lie gains.

**The cause.** Probes backed off if the peer counted as lost, and a quarter of 400 ms of them were late. But a peer counts as lost just for having been backed off from. So 100 ms were enough to begin again.

**The fix.** A quarter is enough only while too many probes are really lost. Otherwise it takes three quarters, which is the 300 ms that also stop a running clock.

| bursts after the flood | of 120 s, the clock stood before | after |
|---|---|---|
| none, or a steady loss of 3% | 8 s | 8 |
| 130 ms in each 6.5 s | 120 | 8 |
| 200 ms in each 6.5 s | 120 | 13 |
| 130 ms in each 3 s | 120 | 23 |
| 450 ms in each 6.5 s, which is bug 75 | 120 | 120 |

`TestShortBurstsDoNotKeepTheProbesBackedOff` failed before.

## Bug 1141: probes took half of a thin link

`TestFollowersOnThinLinksAreSparedAndCostNoTick` had been given an eighth of each link, and kept its limits in bits. So it allowed the probes 160% of a link, where it had allowed 20%. With its old links it failed.
The probes could learn that a link was thin only by filling it, again and again. Now a trickle goes partly in pairs, which [measure the rate](bug-283-a-fair-queue-passes-the-probes.md), and does not rise while that is too low to count.

| once settled | before | after |
|---|---|---|
| one flow on 1 Mbit/s | 1,032 kbit/s | 21 |
| eight flows on 1 Mbit/s | 502 | 169 |
| eight flows on 0.3 Mbit/s | 235 | 169 |
| `tools/peerfaults/thin-link`, one run each: sound after | 30 s | 23 s |

Backing off on the trains at the full rate alone left 195 kbit/s for one flow on 0.3 Mbit/s, since the probes still had to rise to find out. The real link is still 84% full, so most of that is no probe.
