# Fewer probes while nothing is pending

**The problem.** A replica with no traffic sent 95 GB a day. Probes and echoes were 89 of them: four peers, 100 a second, 1,280 bytes, both ways. Heads, reports and Raft were the other 6. The target was 20, with no weaker watch for floods.

**What the probes are for.** They decide whether a round may end though some seat was silent ([bug 5](bugs/bug-05-floods-that-no-counter-showed.md)). A call that lists no game and no payout has no round that ends, and its ticks count for nothing. Meanwhile the probes only feed the alerts.

## The options

| option | GB a day | verdict |
|---|---|---|
| Small probes | 11, derived | A queue that counts bytes passes them and drops a seat's packets. Weaker. |
| A sixth of the probes, always | 20, derived | 100 in 6 s cannot tell a cut of 300 ms, on which [recalls](recalls.md) rest. Weaker. |
| Each probe carries the echo of the peer's last | 50, derived | Not enough. It would also help a busy chain, but changes the wire. Not built. |
| That, and only two peers at the full rate | 32, derived | When one of the two dies the clock stands for 6 s, which was bug 680. |
| No probes while idle | 6, derived | A firewall that drops them would be found only by the next dispute. |
| **A tenth while idle, and a roll call until the rate has been full for 6 s** | **14.5, measured** | Chosen. Each beacon adds 1.1. |

After 30 s of idle calls the probes drop to ten a second. That leaves 60 in the tally's memory, of which the usual twentieth may be lost. They go in pairs, so a narrow path still shows.
From then until 6.2 s after work returns, a round counts only if every seat has finished its turn. That level of proof already served replicas with no beacon. So each round that passes over a silent seat has had the same 6 s of probes behind it as before.
The 30 s only keep a chain with steady work as it was. Safety does not depend on them.

## Measured

Five replicas, a validator and a watcher ran in a network namespace of their own. Loopback's counter was read over 40 s, from 35 s after the start, and divided by five. One withdrawal followed. Each row is one run, on a crowded machine.

| | GB a day | cores | the withdrawal |
|---|---|---|---|
| before | 95.0 | 0.15 | paid in 2.5 s |
| after | 14.5 | 0.09 | paid in 2.4 s |
| before, one seat silent | 95.4 | 0.15 | every block a tick |
| after, one seat silent | 14.6 | 0.10 | three blocks were no ticks |

No run counted a jam. **The cost is those three ticks,** once after each idle time, and only if a seat is silent or late in those 6 s. A chain that always has something pending saves nothing.

Those blocks [lie within the promised wait](attacking-offers-and-the-guard.md#idle-probes-and-the-bound-bug-3781) at the default constants. A chain whose bound has no room for them keeps the full rate, and so does every hourly one.

## The watch

The tests of `echo` pass unchanged. New ones play an idle replica on the simulated clock:

- A round never counts on under nine tenths of the full number of probes.
- A flood of 400 ms, at any time from 6 s before the work to 6 s after it, lets no silent seat be passed over.
- A cut, a loss of a quarter, and a path of 2 Mbit/s each show within 5 s while idle.

The three flood scripts of `.ci/attacks.txt` pass unchanged. But they found hourly chains, so they show only that nothing else broke.
So a copy of `flooded-link.sh` founded a continuous chain, left it idle for 40 s, and flooded all five links as soon as a lie was in. It ran with `LATE=1 WINDOW=40 PRIVATE=1 ALL=1 MBIT=10 SIZE=500`.
Under a steady flood of 120 s there was one tick, in its first 2 s, and no claim gained by it. The honest validator won, and it won under a pulsed flood too.
The drills `flood` and `flood-continuous` were not played.
