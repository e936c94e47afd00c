# Bug 472: a restarted follower that reached only its leader relayed no seat

**How it showed.** A tester of the core found it, on real processes, by attacking the fix of [bug 430](bug-430-a-follower-behind-its-gate-relayed-nobody.md). One follower was cut from the other three, but not from the leader.
The validator reached only that follower, which was then restarted. The validator said "waiting for the ledger" for the whole window, and a lie took half the escrow.

**The cause.** The follower's gate needs three running peers, and behind it no word of Raft's is taken. Only other followers told it who leads. So it named no leader, no tunnel failed, and the others vouched.
Had it been told, it would have tried only detours, since nobody could judge a tunnel of its own.

**The fix.** The leader also says that it leads, to each follower that sends it no accounts. A follower that knows its leader only by hearsay tries its own way after the detours, and [asides](bug-473-nobody-judged-a-detours-first-leg.md) judge that tunnel.

**The test.** `TestARestartedFollowerThatReachesOnlyItsLeaderRelaysSeats` hung before the fix. The tester's case was played with it, and the truth won.

**What it cost.** The replicas' protocol is `kestrel-stream/8`. A seat behind such a follower gets through on its fourth call, which took 7 s in the test.

**What was weighed.** Trying the own way first if the leader itself was the teller. Whoever holds the leader's link could then reorder the ways at will, and have the route pass over a sound one.
