# Attacking recalls

The aim was a tick that leaves out an honest move, by way of [a recall](recalls.md). It was tried before the rule was turned on, by someone who had not written it.

**Result.** Three ways in were found and closed: bugs [3400](bugs/bug-3400-a-recall-blamed-the-sound-twin.md), [3401](bugs/bug-3401-a-queue-stopped-the-spare-calls.md) and [3402](bugs/bug-3402-spare-calls-waited-for-names.md). No lie gained a tick in any run, before or after.

An attacker could always force new connections, by a long flood. So what recalls give him is whatever delays a call by between 1.65 and 6 s, and shows on no probe. The search went by that.

## The runs

Five replicas, an honest validator and 16 liars ran in network namespaces, with blocks of 2 s and one silent seat. Every packet crossed a router in user space, which put the seats 100 ms away, and timed its bursts from the reset that a liar gets.
Unless a row says otherwise, two of the seat's paths were censored, and the other three replicas were cut off together for 0.5 s. Each row is one run of 60 to 110 s, on a crowded machine.
"Late" counts the waits that ended before the seat's backing had come. That is the sharp measure, since the turns were short and seldom had a move due.

| attack | late | rounds without the seat | ticks |
|---|---|---|---|
| **Before the fixes** | | | |
| a queue of 80 ms, and bursts of 120 ms at the SYN and its repeat † | **6 of 20** | 0 | 12 of 35 |
| a queue of 80 ms, and two SYNs dropped with no probe | **30 of 30** | **6 of 60** | 30 of 30 |
| two SYNs dropped with no probe | 0 of 30 | 0 | 30 of 30 |
| a queue of 170 ms, and two such bursts | 0 of 6 | 0 | 2 of 32 |
| cuts in turn at all five, which are 40 ms apart and have a beacon; no censor | 0 of 37 | 0 | 30 of 30 |
| a twin whose answers are all dropped | 0 of 60 | 0 | 36 of 40 |
| **After them** | | | |
| a queue of 80 ms, and the same bursts †, twice ‡ | 0 of 12, 0 of 17 | 0 | 1 of 30, 4 of 41 |
| a queue of 80 ms, and two SYNs dropped with no probe ‡ | **33 of 33** | 0 of 66 | 33 of 33 |
| a twin whose answers are all dropped | 0 of 63 | 0 | 38 of 42 |
| 2% loss each way on the seat's paths, with a beacon ‡ | 0 of 75 | 0 | 50 of 50 |
| 2% loss, and every reset is lost | 1 of 78 | 0 | 52 of 52 |
| 194 seats and a stranger flood the port with handshakes, and silent, slow and costly calls ‡ | 0 of 21 | 0 | 23 of 35 |
| the validator runs for 10 ms in every 100 | 0 of 48 | 0 | 31 of 32 |
| it runs for 30 ms in every 330 | 1 of 45 | 0 | 28 of 30 |
| followers restart 2 s apart, with replicas 70 ms apart and a beacon | 0 of 22 | 0 | 29 of 30 |
| only the beacon is cut off, every 8 s; no censor | 0 of 40 | 0 | 32 of 32 |
| all five at once, every 8.3 s, 40 ms apart and with a beacon; no censor | 0 of 65 | 0 | **48 of 54** |

† The seat's kernel doubled its pause after each SYN, as Linux did before 6.5. These bursts are close to the twentieth that voids rounds, which is why there are few ticks.
‡ No lie entered the game in this run, or in the first of the two.

To drop two SYNs and no probe, one must see the seat's packets, which is censorship. A flood that hits two is seen, and the wait starts afresh.

Against replicas of `fb3032d8` that restarted in turn, a validator with spare calls had two paths censored, and a queue of 150 ms and 1% loss on the rest. Its claim gained all 41 ticks, and 16 lies none.

**Not tried:** a flood of hails at a gigabit, a turn of megabytes just after a wait, and a burst that is timed by a twin's turn.

## Losses on a sound path

A lost packet of a call costs up to 0.4 s, and a lost reset up to 1.05 s. The wait has 0.95 s to spare, so it takes the reset and one of about six other packets, or three of those.
At 0.1% loss that is at most 6 waits in a million. With two paths censored, one late replica of three is enough. So a recall at each of them before each of 600 ticks loses 0.01 of a tick, where the window has 78 to spare.

Suppose that the attacker can lose every reset too. The bound is then 11 ticks. The run with 2% loss had one late wait in 78, which would be about one tick at 0.1%.

The wait of 6 s had no such risk. But no edition's guarantee was ever certain on a path that loses packets, since a turn has only 0.34 s to spare. The protocol's page now says so.

## The drills

`cuts-in-turn` on eight cores of its own, and `restarts-in-turn` on two, each had no block that was not a tick. The drill's process alone takes about 0.6 of a core for its 194 stand-in seats.
On one core, `cuts-in-turn` broke down in four runs of four, all with the fixes to votes, and one with no spare calls. Cuts of 0.5 s then lasted for up to 35 s.
So the earlier failures, of three drills on three cores, need no other cause.
