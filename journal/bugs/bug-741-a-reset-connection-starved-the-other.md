# Bug 741: a connection that kept being reset starved the sound one

**How it showed.** By reading, and then on the simulated network. A link has two connections. When either ended, every request for a part was given up, and a part that came afterwards was thrown away.
Let one direction connect and then be reset, as a broken firewall or someone on the path may. It is dialled again every 100 ms, which is less than a far peer's round trip.
The other connection was sound, but a state of 52 MB had not come after a minute and 583 MB. A replica with that one current peer could not give a wiped validator the state, which is [bug 571](bug-571-a-leader-that-can-call-no-peer.md) again.

| option | result |
|---|---|
| Ask for everything again, and give nothing up | Each reset sends a window of parts twice. |
| Give up only if the connection seemed to be in use | Only the peer knows on which one it answered. A wrong guess costs 30 s. |
| **Each end sends again what it had put on that connection** | Chosen. A connection notes its last 16 requests and parts. One that carried none costs nothing. |

Requests still fail when the last connection ends. The same state now takes under 5 s, and is sent once.

**On real processes,** in one run, five replicas had 3 million accounts and a state of 9 MB. A proxy reset each link that replica 5 dialled after 30 ms, and another delayed those that it accepted by 80 ms each way.
Its disk was then wiped. Before the fix its gate was still shut after 45 s, and it had thrown away 8.9 MB. With the fix it was ready in 3 s.

**The tests.** `TestPartsCrossALinkWhoseOtherConnectionKeepsBeingReset` failed before. `TestWhatIsLostWithOneConnectionIsSentAgainOnTheOther` fails if either end sends nothing again.
