# Bug 800: liars could depose a leader with copies

It needed the option `hearing`, and was never released.

**The rule.** A leader hands over if a majority's reports name a move that it lacks, and no move arrives for 4 s. The code counted only moves that were new to the leader's pool.

**The attack.** Liars give the same proofs to all five replicas at once. Each follower pools them from its own seats, so it queues them for the leader, at 12.5 MB/s. The liars give the last proof to the followers alone.
With nothing left open the debt is forgiven, so the followers report within 3 s. Their reports name that proof, while it waits behind copies of what the leader has. The leader sees nothing new, and hands over.
A new term clears the pool, so the proofs that are in no block yet could serve again. No lie gains a tick, but each election costs blocks that the bound on the wait does not count.

**How we knew.** By reading `lead.go` against the links' queues. The package's simulation had only ever given a move to one replica first. With 3,184 proofs of seals and the reference's rates, it shows the leader unfit for 2.7 s.
It was not shown on real processes. That takes over 60 MB of proofs in one call, and no attack of ours gives those to five replicas at once.

| option | verdict |
|---|---|
| Any move from a peer counts. | A new connection begins with the whole pool. Whoever ends the leader's links after their first moves would keep it waiting, with no tick, for ever. |
| Send no move to a peer that has since sent it. | Each replica's order is its own, so that saves at most a part of the queue. |
| A move counts once for each peer and call. | Chosen. |

The tests are `TestLiarsCannotDeposeALeaderWithCopiesThatQueueBeforeANamedMove`, which failed before, and `TestACopyThatAPeerSendsAgainDoesNotKeepALeaderThatLacksAMove`, which guards against the first option.
