# Bug 430: a follower behind its gate relayed no seat, and the ticks went on

**How it showed.** Two testers of the game found it, each alone, on real processes. The leader's link lost the packets of the validator and of the one or two followers that it reached, as in [bug 380](bug-380-a-seat-that-was-heard-and-had-no-parts.md).
Those followers were then restarted. The validator said "waiting for the ledger" for the whole window, and a lie took half the escrow.

**The cause.** A follower ignored what the others said of the leader until its gate had a goal, since until then its roster may be old. But the leader's link can deny it a goal.
So it named no leader, the seat called for no relay, no tunnel failed, and the others vouched. [Bug 411](bug-411-a-gate-that-needed-the-leaders-link.md) gives one such follower a goal, but two leave too few running.

**The fix.** Relaying depends on nothing that the gate, the disk or the roster holds.

- Hearsay counts behind the gate.
- A replica that knows no leader in its own term takes hearsay of any term. Its own may be higher than the leader's, after an election that nobody else took part in. That was found by reading.

The wait had kept out the thief of a replaced key, who could name a term that no true leader would reach, and so turn a seat from the real one for good. Two rules now do that without waiting.

- A replica forgets hearsay once its roster refuses the teller. Every true message brings that roster.
- Between a head that does not serve and another, a seat believes the one with the newer roster, and only then looks at the term. A replica that believes a thief has the thief's certificate in its roster, and sends both in one head.

**The tests.** `TestAFollowerBehindItsGateRelaysSeats` restarts two followers, the first on its own disk, an old one or an empty one. All three hung before. `tools/peerfaults/restarted-followers` is the testers' case.
`TestHearsayCountsBehindTheGateUntilItsTellerIsKnownToBeReplaced`, `TestAReplicaThatKnowsNoLeaderTakesHearsayOfAnEarlierTerm` and `TestALeaderThatAReplacedKeyMayHaveNamedGivesWay` hold the rules.

**What it cost.** No format changed. A seat that has heard of a new key in a head that names a leader no longer takes the leader from a replica that neither serves nor knows that key.

**What was weighed.** Dropping the wait and nothing more would have let a thief who once reached a wiped follower spoil the relays of every seat that heard it.
Letting any head that serves outrank hearsay would let a path play out an old leader's stored heads.
