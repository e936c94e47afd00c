# Bug 473: nobody judged the first leg of a detour

**How it showed.** A tester of the core found it, on real processes. The leader's link lost the packets of the validator and of the one follower that it reached. That follower's link to the next lost packets of over 1,400 bytes.
Handshakes passed, and the claim never did. The route kept to that detour, though two others were sound, and a lie took half the escrow.

**The causes.** Accounts passed only between a leader and its followers, so a first leg that had been answered could not fail. That was also the cause of [bug 211](bug-211-a-detour-that-nobody-judged.md).
And when the leader hung up on the silent seat, each tunnel ended with a goodbye, which passed for success though most of its bytes had never come.

**The fix.** Every tunnel is judged. Two replicas that have one, and no accounts, send each other *asides* (`consensus/aside.go`), which hold only counts of bytes and an echo. A failure that those show moves the route on.
The end that took a tunnel also holds back its goodbye until all that was announced has come, or it has told of a failure.

**The tests.** `TestAGoodbyeDoesNotHideThatATunnelLostBytes` failed before the fix. So did the case of `TestADetourWhoseFirstLegLosesMovesIsGivenUp` that loses moves towards the leader, with 91 ticks, where it now takes 5.
The tester's case was played with the fix, and the lie gained 2 ticks.

**What it cost.** The replicas' protocol is `kestrel-stream/8`. Two followers with a detour between them send each other a small message every 80 ms. A goodbye can be half a second late.

**Its reach.** A first leg fails if it all but stops. One that is only slowed does not, since markers time only the leg that ends at the leader. Delay between followers counts as censorship, as it did before. That is [bug 547](bug-547-a-slowed-first-leg.md).
