# A jammed link makes no tick

**The problem.** A flood of raw packets never reaches a socket that the replica reads. It fills the link, the honest answers are lost on the way, and the
leader sees only a quiet round. So it makes a tick without the honest move, and whoever can rent a gigabit can censor beyond any budget.

**The options.** We can call that censorship and leave it to the operator's network. Or the leader can read its interface's own counter, and make no tick
of a round in which bytes that are not answers took 80% of the link for 200 ms. The second turns a theft into a delay, and makes that delay easier to cause, since a flood need
only be seen and need not drop anything. Both are built: `seat_interface = "none"` gives the first.

**The measurement.** Five replicas stood in three sites, with round trips of 40, 60 and 80 ms and links capped at a gigabit. One honest validator had 100 Mbit/s and
a round trip of 100 ms. 150 seats told 2,400 lies and copied its moves. The window was 60 ticks and each budget 20. As the dispute began, two machines each sent the leader 750 Mbit/s of UDP for a minute. Each row is one run, at `7628821`.

| | best lie, of 60 | `wait_max` | `wait_max_s` | longest gap, ms |
|---|---|---|---|---|
| no flood | 1 | 75 | 150 | 2,002 |
| the flood, and the clock runs | **15** | 71 | 145 | 3,782 |
| the flood, and the clock stands | **1** | 78 | 159 | 3,573 |

In both floods the leader lost its place within 45 s, since its followers' replies were lost too, and our flood did not follow the next leader. So 15 is what one leader's term
gave away. An attacker who follows each leader would go on gaining, and could reach the window.

**The choice** is that the clock stands, by default. It cost 14 s here, and a late withdrawal can still be paid, while a stolen one cannot. The promise of a wait in seconds therefore leaves out
time in which the leader's link is jammed.

**What we got wrong.** The first gauge counted bytes, and the smallest packets fill a link at 71% of its bytes ([stealing-rounds](stealing-rounds.md)). We also watched only what comes in. Seats' downloads
could be sent 90% of a gigabit in a burst, and strangers at the public port 20%, so together they could crowd out the questions with no flood at all. We thought of calling a full outward link a jam too, but liars could
then stop the ticks merely by downloading. Instead the downloads' share went from 80% to 70%, and a test holds the sum below the link. That lengthens the worst recovery from 185 s to 205, of the 240 allowed.

**Still open.** Replies that the kernel makes by itself, such as those to pings, are outside both shares. A replica's firewall should drop pings.
