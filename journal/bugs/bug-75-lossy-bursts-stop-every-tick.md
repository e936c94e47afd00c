# Bug 75: bursts that lose packets stop every tick

Since [every replica hears the seats](../deleting-the-relays.md#the-bugs), this needs bursts at three replicas at once, and is among the limits. The rest tells how it stood before.

This bug is open. It is what remains of [bug 33](bug-33-short-bursts-stopped-every-tick.md), and a cost of [the probes](bug-05-floods-that-no-counter-showed.md).

**How it shows.** Someone overfills the leader's link for 200 ms in every 2 s, and follows each new leader. No round makes a tick, though the link is free for nine tenths of the time. No lie gains by it.

**The cause.** A round is void if more than a twentieth of the last 6 s's probes were lost.

**What we tried.** We built a clock that runs at the share of the probes which come back, and voids a round only once a fifth are lost. It passes this bug's test. It was played on real processes against 320 lies, once for each row:

    PRIVATE=1 ALL=1 MBIT=20 RATE=45 SIZE=750 MEMBERS=20 LIES=320 BITS=32 LIE_AT=spread FLOOD=90 GAPS=1 \
      QUEUE="bfifo limit 8000" ON=60ms PERIOD=400ms tools/repro/flooded-link.sh pulsed-upstream

| the flood | the best lie's total | ticks that the truth lost, of 28 or 29 |
|---|---|---|
| none | 0 | 4 |
| 200 ms in every 2 s | 0 | 4 |
| 60 ms in every 400 | 1 | 6 |
| 10 ms in every 70 | 2 | 5 |

**Why it stays.** Two of three floods gained a lie ticks, though none was aimed, so that clock was not kept. The harm to a seat is not in proportion to the loss: TCP doubles its pause after each loss of one packet, and a call that
fails is repeated only after seconds. A late withdrawal can still be paid, and a stolen one cannot.

**What is left to try.** A rule that forgives only one burst in each round would spare the second row, and void the last two. But an attacker would aim that burst at the honest seat's answers or calls, and only one phase was played.

**The test.** `TestBurstsThatLosePacketsCostOnlyTheirOwnTime`, which is marked as expected to fail.
