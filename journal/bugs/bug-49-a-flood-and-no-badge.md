# Bug 49: a flood of calls kept out a seat that could show no badge

**How it showed.** If a path dropped UDP, or SYNs that carry data, the seat had no [badge](../badges.md) to show, and waited in the queue that strangers fill. Under the flood of the tests it got in within 0.9 s once in 40 tries.
On real processes, with a window of 35 ticks and one path, to the leader, **a lie was confirmed** with either kind of packet dropped. With neither dropped the truth won. The flood was 198 seats' badges and strangers' calls, of which some had bare SYNs.

**The cause.** Four things multiplied.

| a call with no badge | now |
|---|---|
| had one turn in 200 to be judged, beside the liars' lobbies | Lobbies that have just had a turn wait in a line of their own, so the common listener has about every second turn. A quiet lobby passes that line too. |
| had to find room in the full queue twice, for its SYN and for its knock | While that queue is crowded, a bare SYN goes to the **porch**, a listener that answers with a cookie and keeps nothing. The kernel picks a listener afresh for the knock, so a badge works there too. |
| then waited behind 4,096 others | A crowded queue is cut to 128. |
| tried a few times in 4 s | When the kernel shows that a knock was lost, the seat sends a copy on a new connection every 5 ms, up to 400. |

So a seat whose hails pass reaches its lobby whatever happens to data in SYNs. One whose hails are dropped draws lots with the strangers, as a hail does. Each copy's chance is what the replica judges over what the flood sends.
By arithmetic that is 15,000 in a million a second just short of a jam, which gives a third of a second for each knock, and a call needs two. No flood of that strength was run: ours made 20,000 to 45,000 calls a second.
The copies are all one knock, so whoever holds the path gains nothing by drawing them.

**The tests.** `TestAFloodOfCallsCannotKeepOutASeatWhoseHailsAreDropped` lost its mark, and is otherwise unchanged. Also `TestABadgeThatComesAfterABareSYNStillReachesItsLobby`,
`TestTheRefusalOfOneCopyOfAKnockDoesNotLoseTheWelcomeOfAnother` and `TestNoCopyIsSentOfAKnockThatArrived`. In the theft above, the true claim now comes about 2 s after the validator's start, with UDP dropped, SYNs with data, or both.
The control of another test asserted this bug, and [was replaced](../changed-tests.md#the-control-of-the-flood-of-calls).

**What it cost.** No format changed. A replica has one more listener, and needs SYN cookies, without which it reports the defence `badges`. A call whose knock is lost opens 200 connections a second for up to 2 s, which a NAT before the validator must hold. Each address has [an allowance](bug-340-copies-without-end.md) of them.
While the porch is in use, newer kernels keep one half-made connection there, and that call is lost unless it sends copies. A second call within 200 ms at one lobby waits up to twice as long for its turn.

**What is left.** It is a chance, and not a queue of the seat's own. A starved replica judges fewer calls, and the wait grows in proportion. A proxy that acknowledges the knock itself hides its loss, and no copy is then sent.

**What failed before.** Beginning a new call every 20 ms, with the replica unchanged, took from 1.1 s to 2.7 s, and gave whoever held the path a new knock each time.
A porch that was always in use lost the first call at an idle port, and every call without cookies.

**What we did not take.** A secret in the SYN's source port is rewritten by NAT, and a stranger can try all 65,536 in a second. An address that has proved itself [is the wrong thing to go by](../badges.md).
Neither helps a validator that has just started, which shares no secret with a replica until it has had a notice, and holds no connection.

**An overheard knock** can still be spent by someone nearer to the replica. He could as well reset the connection, so he holds that path. Since [bug 2](bug-02-relays-shared-one-ticket.md) the knock is of no use against any other.

**On crowded cores** `TestAFloodOfCallsCannotKeepASeatOut` failed once in eight runs with this fix, and once in two without it, because a seat with a badge took over 0.9 s. That is [bug 47](bug-47-tests-on-crowded-cores.md).
In 120 such calls the hails took 359 ms on average, and the knock 61 ms. This fix does not change how hails are served.

**The attack on the fix.** A real replica was stopped for 400 ms in every 420, while 199 seats with no badge made two calls each. With copies all got in, after 19 s and 22 s, on about 50,000 connections.
Without copies they made about 2,000, and all got in after 16 s in one run, and two thirds within 25 s in the other. So copies cost a starved replica more, but the storm ended by itself.
Whoever holds a path could draw them without end, which was [bug 340](bug-340-copies-without-end.md). Four such paths have a validator hold 3,200 files at once, of the 65,536 that its unit allows.

On four shared cores, with the eight threads that CI gives it, `TestAFloodOfCallsCannotKeepASeatOut` then passed 18 runs of 18, and this bug's test 10 of 10. Eight of the former's 540 calls missed, of which it allows one in each ten.
Six of those were at the replica that had just started, and we did not find why. The three whose reason was logged had run out of time.
Under the race detector, which CI does not use for it, it failed its one run on those cores: the first seat got in 5 times of 10, and the other calls ran out of time.
