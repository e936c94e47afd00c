# Bug 143: followers that were never asked for a relay vouched for their leader

It had three forms. The first was patched, and the cause of all three was then removed.

## The first form

**How it showed.** By reading the fix for [bug 130](bug-130-followers-that-were-kept-behind.md), and then in a test with five replicas and a real seat in one process. The leader's link lost the seat's packets, and left each tunnel's handshake open.
Whenever the seat was about to choose one of the last two followers, the link held back all that the leader sent those two. It let go once the seat had passed them over.
The leader kept its lead, and 91 ticks left out the honest claim, which is more than the censorship budget. No theft was run on real processes.

**The cause.** A follower that has no failure to tell of counts as a way that works. That is true only if the seat really tries it. A follower that had not heard its leader for an election's timeout named none, so the seat passed it over.

**The fix.** A follower names its term's leader, and relays to it, until the term ends. It takes that leader from the record by which it counts failures (`Member.LeaderOf`), and a replica sends no account before it has that record.
So a follower that has ever vouched in a term offers a relay for the rest of it, whatever the leader's link does.

**The test.** `TestFollowersThatLoseTheirLeaderWhenTheSeatChoosesDoNotLetItTickWithoutTheSeat`. With the fix, the claim came after 11 ticks.

**What it cost.** A seat that needs a relay now also tries a follower that is cut off from the leader, which takes up to 3 s each time round. That failure counts against the follower's way, as any other does.
When a leader dies, followers log failed tunnels until the next term begins. No format changed.

## The other two forms

**How they showed.** A seat cannot try a follower that it cannot reach, or that its `seat_ports` leaves out. If it reached only two, and the leader's link refused their tunnels, the other two vouched.
On real processes a lie then took half the escrow (`tools/peerfaults/deaf-leader unreached`).
The third form was found by reading. The leader's link keeps the followers that the seat reaches from ever hearing of that leader, so no tunnel is even tried.

**The cause,** of this bug and of [bug 130](bug-130-followers-that-were-kept-behind.md): a follower's way counted as working for every seat, though only the seats that reached that follower could use it.

**The fix** makes that true, and is in `consensus/detour.go`. A follower whose own tunnels have failed twice takes a detour through the next follower, and moves on by one at each further failure.
The follower in the middle opens a tunnel of its own to the leader, which is judged like any other. So a seat that reaches one follower either gets through, or has three ways fail, which stops the ticks.

- The end that sees a failure says so inside the tunnel, and the follower in the middle passes that back. A path that swallows this word is caught by the accounts.
- A tunnel fails if the leader's accounts are 1.6 s old. Otherwise the path could hold back a tunnel and the accounts of it, and the follower would stay on that way.
- Followers tell each other who leads. One that is not serving names that leader to seats, and goes there only by detours.
- A seat has no say in the route, and a failure between two followers counts against nobody. So a liar can show only faults that are there, and one bad follower or two dead ones still change nothing.

**The tests.** `TestFollowersThatTheSeatCannotReachDoNotLetALeaderTickWithoutIt` and the script are the reproductions. `TestASeatThatReachesOneFollowerPutsEveryWayToTheTest` leaves out four of `seat_ports`, and harms tunnels in six ways.
`TestAFollowerThatNeverHeardItsLeaderStillRelaysToIt` is the third form. The route's rules are in `consensus/detour_test.go`.

**What it cost.** The protocols are `kestrel-stream/6`, `kestrel-tunnel/4` and `kestrel-detour/1`. A detour adds a hop, and six files at the follower in the middle. After two failures a follower keeps to detours for ten minutes, or until the term ends.
A seat that reaches one follower may need five calls, of up to 3 s each, before it is through or the ticks stop. Each follower sends the others a small message every 0.8 s.
A pause of 1.6 s in the leader's accounts now counts against each follower that has a tunnel open.

**What failed,** on paper.

- Counting only followers that have carried a tunnel since the alarm. A seat stops at the first way that works, so a single failure would depose every leader. The tunnel might also be a liar's.
- Counting failures instead of followers. A liar could relay again and again through one follower whose way is broken, and so stop the ticks.
- Evidence about each seat, so that a follower vouches only for the seats that are connected to it. A liar who calls only the one bad follower looks just like an honest seat that can reach no other.
- A standing tunnel from each follower. Those of the two that the seat cannot reach would work, and they would vouch as before.

**What is left.** Whoever holds the leader's link, and also a link of every follower that the validator reaches, holds all of its paths. That is censorship, which the ledger cannot see.

**The attack on the fix** found two holes, which are both fixed: [bug 210](bug-210-a-tunnel-that-opens-at-the-last-moment.md), with a theft on real processes, and [bug 211](bug-211-a-detour-that-nobody-judged.md), in a test.
One doubt was only read. A follower's accounts may be 1.6 s old before its tunnels fail, but it stops vouching at 480 ms. If a seat reaches only that follower, and each new relay is dropped for the next within that time, its route might not move on.
