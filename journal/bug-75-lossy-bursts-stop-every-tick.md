# Bug 75: bursts that lose packets stop every tick

This bug is open. It is what remains of [bug 33](bug-33-short-bursts-stopped-every-tick.md), and a cost of [the probes](bug-05-floods-that-no-counter-showed.md).

**How it shows.** Someone overfills the leader's link for 200 ms in every 2 s, and follows each new leader. No round makes a tick, though the link is free for nine tenths of the time. No lie gains by it.

**The cause.** A round is void if more than a twentieth of the last 6 s's probes were lost.

**Why it stays.** A clock that slows in proportion to the loss would be safe only if the harm to a seat were in proportion too. It is not: TCP doubles its pause after each loss of one packet, and a call that
fails is repeated only after seconds, so pulses that are timed to those cost a seat far more than their own time. That is reasoned, and such a clock has not been tried. A late withdrawal can still be paid, and a stolen one cannot.

**The test.** `TestBurstsThatLosePacketsCostOnlyTheirOwnTime`, which is marked as expected to fail.
