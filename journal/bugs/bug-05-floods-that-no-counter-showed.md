# Bug 5: floods that no counter showed

**How it showed.** A lie won under three floods: a steady one of a neighbour behind the same link, a pulsed one of the replicas' own addresses, and a pulsed one of a neighbour. No leader counted a jam.

**The cause.** The leader inferred loss from the bytes that reached its interface. What is dropped upstream never does, and pulses keep the average low.

**The fix.** Package `echo` measures the link end to end. [The protocol](../../docs/protocol.md#the-seats-port) has the rule. A first prototype stopped the three floods, and reading it critically changed these things:

| | why |
|---|---|
| Probes use the seats' own UDP port, and the kernel sorts them by a token. | No firewall needs a new rule, and they meet whatever a provider does to that port. Hails cannot crowd them out. |
| Each peer has a socket of its own, and no send waits. | Datagrams for a dead host on the same network stay in the sender's buffer, and would have held up those for the living. |
| Each replica tells the others its own address, and echoes go to that. | Nobody keeps a second list of addresses, and the echo comes in by the seats' link whatever the routes are. |
| The kernel's times of arrival are used, and a peer that has restarted or was paused is judged afresh. | A busy machine must not pass for a jam. The probes are on over loopback too, so every drill meets them. |
| Delay slows the clock in proportion, and only loss voids a round. | Replicas that are all far apart would otherwise never tick. |
| Each datagram has a MAC, and a second echo counts as a loss. | Whoever sits on a path between replicas could otherwise forge or repeat echoes, to hide his flood. |
| A leader hands over after 8 s, only if another says that its own link is prompt, and waits twice as long the next time. | A flood of every link, or one that follows the leader, should not cause an election every few seconds. |

**The tests.** `tools/repro/flooded-link.sh`, `TestALeaderWhoseLinkLosesPacketsMakesNoTickAndHandsOver`, and those of package `echo`. CI plays only the steady flood, since each pulsed one takes over six minutes.

**What it cost.** The leader's probes take 4 Mbit/s each way. A firewall that drops UDP between replicas now stops the clock, and `ProbesLost` and `LinkJammed` say so. Loss for a twentieth of the time
stops it too, which is [bug 75](bug-75-lossy-bursts-stop-every-tick.md). Replicas have a new path, `/echo/1`.

**What it does not see.** Anything that lies only on the validator's side of the probes, such as one uplink before three replicas. Losses of up to 300 ms in 6 s. A queue that is fair to each flow, and so passes probes
while it starves a lane; the counter stays for that.

**The attack on the fix.** On real processes, forged errors and fragments stopped the ticks, which is [bug 111](bug-111-forged-errors-stopped-the-probes.md). A flood of one uplink before all five replicas still steals, which is
[bug 112](bug-112-one-uplink-before-most-replicas.md). These failed: 170,000 keyless datagrams a second at the leader's seats' port counted no jam, and an epoch was paid with one follower stopped and another deaf to probes.
With UDP dropped between all five, the leader warned and its metrics showed it, though it still said `ready`. Repeating probes, or filling a queue with a token that was seen on a path, was only thought through.
Later a fair queue gave a lie three ticks, on real processes. That is [bug 283](bug-283-a-fair-queue-passes-the-probes.md).
