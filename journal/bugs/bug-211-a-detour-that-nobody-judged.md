# Bug 211: nobody judged a detour through a follower that had never heard its leader

**How it showed.** By attacking the fix for [bug 143](bug-143-followers-that-were-never-asked.md), in a test with five replicas and real tunnels. The seat reached one follower, whose tunnels the leader's link refused.
The next follower had restarted, and that link kept the leader's calls from it. It let that follower's tunnel open, and swallowed the backing. 91 ticks left out the honest claim. No theft was run on real processes.

**The cause.** Accounts pass only between a leader and the followers that have heard it. So that tunnel could not fail, the route never moved on, and the last two followers vouched without being tried.
A follower already avoided such tunnels for its own seats, but not for another's detour.

**The fix.** A follower answers a detour with a failure unless it has heard that leader in this term. It does not vouch either, so it is safe to pass it over.

**The test.** `TestADetourThroughAFollowerThatNeverHeardItsLeaderIsGivenUp`. The claim now comes after 4 ticks.

**What it cost.** One call more for a seat whose route meets such a follower. No format changed.
