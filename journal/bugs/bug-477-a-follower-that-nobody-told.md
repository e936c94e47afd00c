# Bug 477: a follower that nobody told of its leader relayed no seat

**How it showed.** A tester who attacked the fix of [bug 472](bug-472-a-follower-that-reached-only-its-leader.md) found two forms, on real processes. In each the validator reached one follower, and a lie took half the escrow.

- That follower could call every peer, but took no calls, and was restarted.
- It reached only a second follower, which reached only the leader, and was restarted.

**The cause** was that of bugs 430 and 472. A replica learnt who led only if one who heard the leader called it. And one that had only been told refused to carry a detour, since [nobody could once judge that](bug-211-a-detour-that-nobody-judged.md).

**The fix.** A replica that has known no leader for 1.6 s asks its peers, on connections of its own (`consensus/ask.go`). They answer with hearsay too, but for less time than they have left to believe it, so no dead leader lives on.
A follower that has only been told of its leader carries detours, which [asides](bug-473-nobody-judged-a-detours-first-leg.md) now judge.

**The tests.** `TestARestartedFollowerThatTakesNoCallsRelaysSeats` and `TestAFollowerThatWasOnlyToldOfItsLeaderPassesThatOnAndCarriesDetours` hung before the fix. The truth wins both of the tester's cases with it.
`TestReplicasThatPassHearsayToAndFroDoNotKeepItAlive` has the rule.

**What it cost.** While there is no leader, each replica sends each peer a small request every 0.4 s. A detour has one follower in the middle at most, so a seat must reach a replica that is within two links of the leader.
