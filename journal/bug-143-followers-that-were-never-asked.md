# Bug 143: followers that were never asked for a relay vouched for their leader

**Open in part.** The form that needs only the leader's link is fixed. The form that also needs two of the validator's other paths is not.

**How it showed.** By reading the fix for [bug 130](bug-130-followers-that-were-kept-behind.md), and then in a test with five replicas and a real seat in one process. The leader's link lost the seat's packets, and left each tunnel's handshake open.
Whenever the seat was about to choose one of the last two followers, the link held back all that the leader sent those two. It let go once the seat had passed them over.
The leader kept its lead, and 91 ticks left out the honest claim, which is more than the censorship budget. No theft was run on real processes.

**The cause.** A follower that has no failure to tell of counts as a way that works. That is true only if the seat really tries it. A follower that had not heard its leader for an election's timeout named none, so the seat passed it over.

**The fix.** A follower names its term's leader, and relays to it, until the term ends. It takes that leader from the record by which it counts failures (`Member.LeaderOf`), and a replica sends no account before it has that record.
So a follower that has ever vouched in a term offers a relay for the rest of it, whatever the leader's link does.

**The test.** `TestFollowersThatLoseTheirLeaderWhenTheSeatChoosesDoNotLetItTickWithoutTheSeat`. With the fix, the claim came after 11 ticks.

**What it cost.** A seat that needs a relay now also tries a follower that is cut off from the leader, which takes up to 3 s each time round. That failure counts against the follower's way, as any other does.
When a leader dies, followers log failed tunnels until the next term begins. No format changed.

**What is left.** A seat cannot try a follower that it cannot reach. If it reaches only two, and the leader's link refuses their tunnels, the other two vouch and the ticks go on.
`TestFollowersThatTheSeatCannotReachDoNotLetALeaderTickWithoutIt` shows that, and is marked as expected to fail.

To remove the cause, the evidence must be about a seat. A failure would name the seat whose relay it was, and a follower would vouch only while that seat is connected to it.
That changes the accounts, and needs an answer to a liar who calls only the followers whose way is broken. It was not built.

**What failed,** on paper.

- Counting only followers that have carried a tunnel since the alarm. A seat stops at the first way that works, so a single failure would depose every leader. The tunnel might also be a liar's.
- Counting failures instead of followers. A liar could relay again and again through one follower whose way is broken, and so stop the ticks.

**The attack on the fix** was only read, and found no new way for the leader's link to have a follower passed over.
But the open form needs no hold on the validator's paths if its `seat_ports` says `none` for two followers. The leader's link then refuses the other two's tunnels, and those that were left out vouch.
