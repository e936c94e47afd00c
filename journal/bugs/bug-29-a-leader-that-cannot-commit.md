# Bug 29: a leader that could not commit kept the lead

**How it showed.** One replica was faulty, and four were sound.

- The leader's entries were lost and its heartbeats were not. No block came in 90 s, and all five said `ready`.
- It reached only two followers, and the disk of one hung. No block came.
- Its links took 950 ms each way. No replica served, and a quiet epoch was paid after 1,490 s, against the promised 1,281.

The rule also erred the other way. Five replicas that each took 0.4 s to apply a block held 11 elections in 640 blocks.

**The cause.** A leader answered only for the time after a commit, [on the ground](../slow-leader.md) that no heir could commit sooner. That is so of slow disks, and not of slow links.
It never compared itself with its heirs. Raft also hands over only to an heir that has every entry, which such a leader cannot send.

**The fix** is [yield.go](../../internal/replica/consensus/handover/yield.go).

- An entry is overdue once a quarter of a block time has passed since its proposal, and the leader has not applied it. After 4 s of overdue entries it hands over. The older rule for applying stays.
- Each answer to a heartbeat says how long that follower has lately taken to store and to apply. The leader is excused what the quickest heir would need too. So equally slow disks and processors cause no election.
- Links cannot be compared without a trial. A replica that gives way keeps a record of how slow it was. Once a majority has been slow, the leader is allowed half as much again as the best of them.
  The records go as soon as a leader applies four entries in time, and in any case after 21 minutes. A disk that hangs gets no patience.
- If Raft has not handed over in 0.4 s, the leader tells the heir to stand anyway. It does not stand itself until it has heard of a successor, or for 2.4 s.

All of this only chooses when to hold an election. No rule of voting, of committing or of the gate changed, and the model in `proofs/gate.pml` already lets any replica stand at any time.

**The tests.** `TestALeaderThatCannotCommitInTimeGivesWay`, `TestALeaderWhoseLinksAloneAreSlowHandsOver`, `TestNoLeaderHandsOverToAnHeirThatIsAsSlow` and `TestSimulationOfLastingFaultsOnAMinority` are the reproductions,
with `tools/peerfaults/heartbeats-only entries` and `far-leader` on real processes. [yield_test.go](../../internal/replica/consensus/yield_test.go) adds nine ways of being equally slow, and gives each leader in turn 15 s to be gone.

**What it cost.** Each heartbeat and each answer is 26 bytes longer. Links that are all slow cost two elections before a leader is kept, and more if an entry takes over 4 s.
With two replicas dead and one slow disk, the simulation held up to seven before it settled, which was [bug 176](bug-176-elections-that-could-not-help.md).

**Where it is weakest.** A leader can be half as slow again as its equally slow heirs.

**What failed.** At first a leader was excused only when every heir had a record. A follower with a short log can win no election, so it never got one, and when each entry took 10 s to send,
the others passed the lead round for ever. Now a majority is enough, and a leader's own record excuses the first entry of its term.

**The attack on the fix.** Someone else read it for Raft's safety, and found nothing: the forced offer only starts an election. In simulation they found that equally slow links could halt the ledger ([138](bug-138-no-heir-could-lead-on-slow-links.md)),
that slow flushes gave way too late ([137](bug-137-a-slow-log-gave-way-too-late.md)), and that a leader was still excused after the others' links had recovered ([135](bug-135-a-leader-excused-for-too-long.md)).
Faults that come and go were simulated later, and found [a leader that was deaf in spells](bug-284-a-leader-that-was-deaf-in-spells.md).
