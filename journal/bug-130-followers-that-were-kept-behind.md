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
