# Bug 804: blocks crossed long links with the system's default, and not with BBR

Seats, tunnels and links all asked for BBR, since a sender that halves its rate at each loss cannot keep up at 100 ms and 0.1% loss. Raft's streams did not ask. They carry every one of those moves again, in blocks.
So on a machine whose default is not BBR, liars who only played the game made each leader late, and it handed over. That was so with and without `hearing`.

**Why no run showed it.** The test machine's default is BBR, and new network namespaces inherit that. Linux's usual default is Cubic. We set Reno, which also cuts its rate at each loss, in the namespaces of `far-seat`, to check that the links really ask for BBR. They do, but `ss` showed the streams with Reno.

Each row is one run of `tools/peerfaults/far-seat reno 1600`, on two cores.

| | leaders that handed over | longest time between two blocks of the dispute | largest block of true moves |
|---|---|---|---|
| with `hearing`, before | 6 | 8.3 s | 1.0 MB |
| with `hearing`, after | 0 | 2.1 s | 1.3 MB |
| with relays, before | 4 | not measured: five ticks passed before a lie was in a block, which ends the run | |
| with relays, after | 0 | 3.3 s | 3.0 MB |

With `hearing`, every true move was in by its second tick even before. The harm was to the wait, and to every user, since replicas stopped serving meanwhile.

**The fix.** Every call to a peer now asks for BBR, in one place, and the tunnels' own requests are gone. A stream carries blocks only from its caller. The answers to calls over HTTP, such as the blocks that a replica fetches to catch up, still use the default.
