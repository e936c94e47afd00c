# Floods in a drill

**The problem.** A flood of worthless calls had bought a theft, and no scenario could have found it. `stuffing.garbage` sends
a few hundred requests a second, through the same proxy as the users. [`internal/lab/flood`](../internal/lab/flood/flood.go) attacks both ports from
many addresses. The difficulty is that it shares one machine with its victims and with the drill that judges it.

**Where it runs.** The drill's proxies carry the honest validator's moves. A flood that starved them would be a censor, and
the ledger would be blamed for the ticks.

| option | |
|---|---|
| all in the drill's process | Its tens of thousands of goroutines would queue ahead of the proxies'. |
| a process at the lowest priority | It would be weakest exactly when the machine is busiest, and so prove little. |
| all in a process of its own | `copies` and `withhold` need the true history, which would then be hashed a third time, and too late to race the honest claim. |
| **a process on a quarter of the cores, but those two kinds in the drill's** | They send little but what the leader asks for. The report's `lag_p99_ms` shows whether the drill was disturbed. |

**A flood that hurts only itself.** The first `garbage` opened 48 connections to each replica from two hosts. It reported 1.4 million
calls, and none answered. A host's connections share its turn, so no request was ever read to its end, and nothing reached the
leader. The drill would have passed. We saw it only because the report counts answers as well as calls. Now each host has one
connection, which sends one sort of junk for ten blocks and then another, and 10,000 calls were answered in the same run.

**The users prove nothing about the public port.** They all come through one proxy, which has to be exempt from its limits. So
each flood has a bystander at an address of its own, who is not exempt, and whose query and move are timed.

**What is recorded.** The checker reports any move in a block that nobody sent. With `copies`, 199 seats send every due move, and
recording all of that would fill the disk. The flood records a true move only if it was accepted or never answered. It
records no junk, so junk that reached a block would be reported.

**Liars keep a turn.** The leader reads two connections of each seat. A flooding seat uses both, unless it also plays lies.
Otherwise the flood would keep the lies out, and the honest validator would have nothing to answer.
