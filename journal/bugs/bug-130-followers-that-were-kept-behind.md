# Bug 130: followers that were kept behind vouched for a leader that nobody could reach

**How it showed.** By attacking the fix for [bug 3](bug-03-a-leader-that-cannot-be-relayed-to.md). The leader's link lost the validator's packets and new calls, as before. It also lost the entries for two followers.
The leader kept its lead and its ticks, and a lie took half the escrow (`tools/peerfaults/deaf-leader behind`). Only that one link was touched.

**The cause.** A follower that was out of date named no leader to seats, so nobody asked it for a relay. It so had no failure to tell of, and the leader counted it as a way that worked.
Two such followers and the leader were a majority. Silence about failures had been taken for proof.

**The fix.**

- A follower names its leader, and relays to it, whether or not its own ledger is current. A relay needs nothing of that ledger but the seat's key. So its way is really tried, and any failure is told.
- One that is behind may not know a new key. So it says in its account that it is behind, and once a tunnel has failed the leader does not count it.

**The tests.** `TestFollowersThatAreBehindDoNotLetALeaderTickWithoutTheSeat`, `TestAFollowerThatIsBehindStillRelays`, `TestOnlyAFollowerThatIsCurrentAndPromptVouchesForItsLeader`, and the script.

**What it cost.** One more field in the account. A validator may try a relay through a follower that is busy catching up. A failed tunnel beside two followers that are behind or dead now costs an election.

**What failed,** on paper. Never counting a follower that is behind would stop the ticks for good where all disks or links are slow, though no seat needs a relay.
It would also let the path have a follower fall behind just when the validator chooses, and be current again for each tick.

**The attack on the fix** was only read, and not run. **It found a likely theft, with only the leader's link held.**
A follower that has not heard its leader for 0.8 to 1.6 s names none (`seatsView`). A seat then passes it over (`relayPort`), and it would refuse a relay without counting a failure (`seatport/admit.go`).

1. The path loses the validator's packets, and the new calls of followers A and B, which carry the log.
2. The validator chooses its next follower one redial after a call has failed, which the path can see. Whenever that would be C or D, the path first holds back all that the leader sends those two, for 1.6 s.
3. So the validator tries only A and B. C and D hear the leader again, are current and prompt, and have no failure to tell of.
4. They vouch, and the alarm clears before the 4 s that a hand-over takes. The ticks go on without the seat.

The cause is the same as above: a follower that was never asked counts as a way that works. One that went on naming its term's leader, and relayed to it, would close this form.
Two followers that the validator cannot reach at all vouch in the same way.
Both forms have since been shown, as [bug 143](bug-143-followers-that-were-never-asked.md). Both are fixed.
