# Admitting a seat for one hash

**The problem.** TLS and HTTP/2 give a peer free work and hidden queues, which were behind a halt and a theft. Noise has no message but data. Its KK handshake
takes one round trip, and a MAC under the two ends' shared secret lets a replica refuse a stranger for one hash. Two things were left open.

**A knock must be good only once,** or whoever overhears one can use up the seat's one connection a second.

| option | what goes wrong |
|---|---|
| The knock carries the seat's time, which must rise. | A seat whose clock jumps ahead and back is shut out until the clock catches up. The old port had that limit. |
| It carries a counter, and the replica says what the last was. | A replica that restarts has forgotten the last. Someone who recorded n knocks can then keep the seat out for n seconds. |
| **It carries a ticket that the replica chose.** | The first call after a restart costs one more round trip. |

Tickets start at random and rise by one. A knock with a good MAC spends its ticket even when it is refused as too soon, or it could be repeated later. Anyone can learn a
seat's ticket, and so how often it has dialled, but cannot use it.

**The seat must know the replica's key before its first packet.** We could have listed the keys in the genesis, and sent new ones in the heads. But a validator that
was away while all five were replaced would then hear no head, and could never learn them. So the reply to a wrong ticket also carries the replica's certificate. A seat needs
only the authority's key, and one path serves a first call, a restart and a new key. That reply is written and the socket is reset at once, so a stranger still holds nothing.

**Both ends use their signing keys,** turned into X25519 keys with the same scalar. Otherwise the ledger would need a second key for each seat, and a move to set it.

**A wrong guess.** Calls through a follower first shared the direct calls' ticket and their second. On a path that loses only the replies, each direct call would then be
admitted, unheard, and keep the relayed one out for ever. Relayed calls have a purpose of their own.
