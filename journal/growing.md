# From five replicas to seven

**The problem.** Each certificate states the number of replicas, so that none can take a minority for a quorum. The runbook therefore said that the number could not change.

| option | verdict |
|---|---|
| Raft's joint consensus, live | Rejected. The boot gate's argument needs fixed members, and an old disk would bring back an old list of them. |
| Stop all, and certify every place anew | Chosen. It needs no new protocol. The handshake refuses a peer whose certificate has another count, so five and seven never mix. |

The two new disks are empty, which is two lost disks of seven, and a start of all takes the best log. No clock of the game runs while the ledger stands.

The authority's record refused any other count, to catch a mistyped `--of`. `--grow` lets it rise by two. Shrinking stays refused: a place that is dropped gets no higher generation, so its key would be good for ever.
