# Joining from one address

**The problem.** A new watcher needed a copy of the genesis and five addresses. A new validator needed the authority's address and five ports for seats, in order. Nothing served any of that, so each had to be had from an operator by hand.

| option | verdict |
|---|---|
| The daemon takes `--join ADDR`, and finds the others at each start | Rejected. A wiped validator would depend on that one replica, and on its public port, which strangers can flood. The promise lets any two replicas be dead. |
| Addresses on the ledger | Rejected. It needs a new move and an authority for it, and an address must be changeable while the ledger is halted. |
| `kestrel join` writes an ordinary directory once | Chosen. Afterwards the node is like one that `init` wrote. |

Each replica asks its peers for their addresses once a minute, and answers from memory. So a stranger's call starts no calls between replicas, and a replica that has died stays listed.
The genesis comes in pieces of 1 MiB, so that no call holds a place on the public port for long, and is checked against the chain's id.

**What is trusted.** The list of addresses is the word of one replica, over TLS. A wrong address cannot impersonate a replica to a validator, which checks certificates, but it would cost a path. So a validator's join fails if any address is missing, while a watcher's needs a majority.
