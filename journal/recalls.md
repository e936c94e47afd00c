# Recalls: ticks through restarts and short cuts

[The manual](../docs/recalls.md) has the rules.

**Decision.** After a burst of losses a replica hangs up on every seat, waits 1.65 s for their calls, and forgets the burst. It waits as long after a start, where it waited 6 s.
The code is in `echo/recall.go`, `echo/burst.go`, `seatport/recall.go` and the two files `spare.go`.

## The problem

Followers that restarted 2 s apart, or replicas that each lost half a second in eight, left 3 ticks in 60 blocks (bugs [2600](bugs/bug-2600-restarts-in-turn-stop-the-clock.md) and [2601](bugs/bug-2601-cuts-in-turn-stop-the-clock.md)).
Nothing bounded how soon a seat was back. A call could hang for 4 s and rest for 1, and TCP's recovery has no bound at all. So a replica doubted for 6 s, and three were always in doubt.

| option | verdict |
|---|---|
| Credit ticks in arrears | Unsafe. Flooding is free, so the attacker picks the one sound round in w and censors only that. |
| Spend the window's slack of 78 on doubtful ticks | That is 13% of 600 ticks, and 85% more are needed. |
| Trust a round in which other seats got through | They may be the liars. |
| Gather rounds from different calls | [Unsafe](bugs/bug-2600-restarts-in-turn-stop-the-clock.md), and it did not help. |
| Moves over UDP or QUIC | A new transport for 8 MiB a block, which also backs off. |
| Hang up, with a head every 100 ms and a wait of 1 s | The first prototype. With one seat connected it made 60 ticks in 60 blocks. See below. |
| **Hang up, with heads as they are and a wait of 1.65 s** | **Chosen.** |

## Why not quicker heads

The prototype let silence tell a seat to call, after 300 ms. An empty head takes 85 bytes on the wire, so ten a second to 400 validators are 29 GB a day from an idle replica, against 5.9 for two.
A stall of 200 ms at a replica would also have had all 400 call again.

But the reset is sent once the link is sound again, so it nearly always arrives. Silence is only the fallback, and a second of it is enough if the wait allows for it.
That costs 0.65 s more for each fault, and not a byte while there is none. The wait's worst case is 50 ms for the last head, 1 s of silence, 100 ms until the seat looks, and 500 ms for a call with two hails.

The other differences from the prototype:

| the prototype | now | why |
|---|---|---|
| A seat may call every 250 ms | Once a second, and once more after each recall | Liars could have caused four times the handshakes. |
| Overlapping calls collide on a ticket | None begins while the replica is answering, and the first that is admitted ends the rest | A collision costs two trips and a refusal. |
| Bursts of 150 ms void a round and bring a hang-up | Only those that would void the rounds anyway do | Shorter ones cost no tick today ([bug 1140's test](../internal/replica/echo/thin_test.go)). |
| A peer's burst is forgiven by its length | Other peers must vouch for that time | A flood could be solid towards one peer and scattered towards the others. |
| The wait ignores small losses | Four lost or late probes start it afresh | The twentieth that may be lost is 300 ms, enough to hit every call. |
| The clock runs until a burst is noticed | It stands once echoes are 150 ms overdue | A round has 340 ms to spare, and a cut took 500 ms to slow the clock. |

So the new rule is an exception to the old one: whatever is not forgiven counts as before, and older editions run the same code with nothing forgiven.

## What failed on the way

- **Spare calls caused a storm.** At first one began 300 ms after the last, and fell back to plain TCP if no hail was answered in 160 ms. With 198 seats in one process, 100 ms away, that process never recovered: 1 seat of 199 had a backing at the end of a wait.
  Without spare calls all 199 connected in 2 s. Now one whose hails get no answer opens no connection, and in the same test all 199 were back within 0.85 s.
- **Short cuts kept the probes backed off for good.** Any cut renewed a backing off that had once begun. Cuts in turn never began one, so they hid this. Cuts at random times left 41 ticks in 80 blocks on real processes.
  In simulation, telling a cut from congestion raised their share from 0.82 to 0.99, and from 0.10 to 1 after one long cut.
- **A new connection could not follow an old call** ([bug 3260](bugs/bug-3260-a-new-line-could-not-follow-an-old-call.md)). Recalls would have let an attacker choose the moment.
- **A wait could end while no call could get in,** for a full firewall, a jam or a crowded port, none of which loses a probe. Each now starts it afresh.
- **The model's first draft failed.** It let the adversary lose both a reset and a call in one wait. Covering that would take a wait of about 2.2 s, which leaves cuts in turn no slack. So it is a stated limit.
  A flood of the way in cannot lose the reset, and must then hit three calls in a row, each at a moment that is secret to within 100 ms, with three probes lost in all.
  Any edition can be attacked more cheaply, by bursts under the twentieth that are aimed at a question and its repeats.

## Measured

Five replicas and one honest validator ran as processes in network namespaces, with blocks of 2 s. The seats were 100 ms from the replicas, and nft dropped the packets. The replicas were close together and had no beacon.
One seat was silent, and liars disputed an epoch with 16 claims. Each row is one run, on a machine that had other work. "Back" is from the start of a wait until the honest seat's backing has come.

| fault | seats connected | ticks | back, median and most, ms |
|---|---|---|---|
| each replica in turn is cut off for 0.5 s in every 8, on edition 4 | 17 | 3 of 22 | |
| the same, with recalls | 199 | 60 of 60 | 602, 956 |
| each at a random moment of every 8 s | 17 | 97 of 100 | 568, 1,220 |
| all five at once, in every 8.3 s | 199 | **53 of 59**, with 4 elections | 519, 748 |
| the same, again | 17 | **90 of 101**, with 6 elections | 525, 669 |
| followers restart 2 s apart | 199 | 51 of 51 | 429, 758 |
| the same, and each machine is silent for 1 s * | 199 | 30 of 30 | 527, 871 |
| followers restart 7 s apart, and each is silent for 4.4 s | 17 | 24 of 24 | 514, 634 |
| 7% of probes are lost at random, which must stop the clock * | 17 | 0 of 19 | |
| **Two of the honest seat's paths are censored, and followers are cut off in turn:** | | | |
| for 0.5 s in every 3, and every reset is lost * | 17 | 31 of 31 | 811, 1,453 |
| for 0.5 s in every 3, and the seat's UDP is dropped * | 17 | 30 of 30 | 933, 1,555 |
| for 0.45 s, every reset is lost, and a burst of about 15 ms follows 0.4 to 1 s later | 17 | 50 of 50 | 786, 1,506 |
| for 1.2 s in every 3 | 17 | 31 of 31 | 314, 366 |
| for 3 s in every 5, which brings no recall | 17 | 13 of 32 | |

Rows with a * were played before cuts were told from congestion.

In no run did a lie gain a tick, a round count without the honest seat's turn, or a wait end before that seat was back.
The last of those is the sharp test: with a wait of 0.6 s planted, 9 waits of 11 ended without the seat, and yet no round did. The short bursts were timed at random within a span, and not by the seat's own calls.
The 198 liars shared one process, which was at times too short of processor to have them all back in time. At worst it had none.
The drills `cuts-in-turn` and `restarts-in-turn` have 200 seats on loopback. In two runs of each, all 62 blocks of the longest wait were ticks.
A third run of each failed, with 38 and 34 blocks that were no ticks, though no lie gained one. Three drills then shared three cores, which kept each leader from a core for about a minute, and that build also failed to pass on some votes. [Lack of cores is enough](stealing-recalls.md#the-drills) to fail them.

## What is left

- **Cuts at all five at once** miss the 95%. A round that is called 0.5 to 1.1 s before such a cut ends over two blocks later, and some of those cuts bring an election. Ending the wait after 1.15 s if every process that was hung up on is back would mend the first, unless a liar stays away. It is not built.
- A cut of over about 1.8 s still costs that replica 8 s or more, since its probes back off.
- No run here had a beacon, distant replicas, twins, or a flood of calls during a wait. [Later ones](stealing-recalls.md) did.
