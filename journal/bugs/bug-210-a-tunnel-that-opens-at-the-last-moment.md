# Bug 210: a tunnel that opened at the last moment never failed

**How it showed.** By attacking the fixes for [bug 3](bug-03-a-leader-that-cannot-be-relayed-to.md) and [bug 143](bug-143-followers-that-were-never-asked.md). The leader's link lost the validator's packets.
In each tunnel it held the leader's first byte for 1.8 s, and then the knock for 0.3 s. On real processes, with a proxy as that link, a lie took half the escrow while all five replicas said `ready`.

**The cause.** The dial may take 2 s, and a piece may be held for 480 ms, so neither was a failure. But the leader waited only 2 s for the knock. It then hung up with a goodbye, which is no failure either.
In general each step had a limit, and their sum was more than the patience of the tunnel's users. With old accounts, or a longer `election_timeout`, it was more than the seat's 4 s too.

**The fix.** One limit covers the whole opening. A tunnel has failed unless the leader has answered or hung up 2.5 s after the dial (`Config.TunnelAnswer`). The leader now waits 5 s for a knock, so neither user gives up first.
A detour's first leg has 3.5 s. Its second is dialled only once the knock has come, so a slow follower cannot have another's way fail. A seat has no say in any of this, since its follower sends the knock.

**The tests.** In `TestATunnelThatOpensAtTheLastMomentDoesNotLetALeaderTickWithoutTheSeat`, 91 ticks left out the claim before, and 10 do now. `TestATunnelThatIsNotAnsweredInTimeHasFailed` has the limit.
On real processes the same attack now gains a lie 6 ticks.

**What it cost.** A starved leader has one more limit to miss ([bug 175](bug-175-liars-depose-a-starved-leader.md)). A detour opens a little later. No format changed.
