# A seat's badge, in the first packet of its call

**The problem.** The kernel drops new connections that do not fit a listener's queue, and a fifth of a gigabit fills that. [Lobbies](stealing-rounds.md) gave the address from which a seat last called
a queue of its own. An address is the wrong thing to go by. A validator that had moved, shared its address, had lost its key to a thief, or called a replica that had just started was a stranger again.

| option | what goes wrong |
|---|---|
| The replica dials the seat. | It cannot reach one behind NAT. |
| The source port is derived from the seat's secret. | NAT rewrites it, and 16 bits can be tried. |
| A knock by UDP opens a queue for its address. | Whoever shares the address shares the queue. |
| One queue, behind a filter that knows every seat's secret. | 199 liars have secrets too. |
| Pad the knock, so that filling the queue takes a jam. | A gigabit still carries about 80,000 such calls a second, and we judge 31,000. |
| **The SYN carries a secret, by which the kernel picks the seat's own queue.** | The seat must know the replica's key before it calls. |

Only the last was built. The secret is the **badge**, a MAC under the key that the seat shares with the replica. TCP Fast Open puts the knock in the SYN, and needs no privilege and no setting.
The replica does not take data from a SYN, but its program for choosing a listener can read it. All that remembered addresses is gone. A badge can be overheard, so it depends on a salt that changes every ten seconds.

**A wrong guess** was that no queue need be left that strangers can enter. A validator that has lost its disk knows no replica's key, so until it has learned one, only a signature could tell it from a stranger.
So it first sends a **hail** by UDP, and the reply has the certificate, the salt and its ticket. Padding does work there: a hail has 1,200 bytes, so a gigabit carries under 100,000 a second. On a busy machine the port answered 93,000 of 309,000. A lost one is sent again after 20 ms,
where TCP waits a second. A first call now takes three round trips, and took four. A later one takes three, and took two.

**The test** floods a real replica from 65,536 addresses, and from 198 seats with good badges at the honest seat's own address. It made 140,000 calls and 193,000 hails a second, on a busy machine.

| who calls | got in within 0.9 s | slowest |
|---|---|---|
| a seat that shows no badge | 0 of 10 | |
| a seat that has never called | 10 of 10 | 72 ms |
| one whose stolen key was replaced | 10 of 10 | 292 ms |
| one at a replica that has just started | 10 of 10 | 149 ms |

A lane on a new connection from afar takes 1.67 s, with the knock in the SYN or without.

**What is still open.** A path that drops UDP, or SYNs with data, adds a second to each call. So does a lost SYN, or a change of salt in mid-call, for that one call. That a flood could then keep the seat out was [bug 49](bugs/bug-49-a-flood-and-no-badge.md).
Someone who overhears each badge and is nearer to the replica can fill the lobby first, which counts as censorship. [A later attack](stealing-rounds.md#a-second-attack-on-badges-and-detours) found two ways to lose hails.
