# Bug 565: a detour through a former leader failed at once

**How it showed.** A tester of the core found it, on real processes. The validator reached one follower, which was 50 ms from its peers, took no calls, and could call only the leader.
That leader was paused or restarted, and another was elected. The validator never got through, the ticks went on, and a lie took half the escrow.

**The cause.** No message of Raft's reached the follower, so it stayed in the old term. It [asked who led](bug-477-a-follower-that-nobody-told.md), and took a detour through its old leader.
But it judged that tunnel by the old term's accounts, which no longer came, and closed it at the first tick. On a quick network the answer came before that tick, which hid the bug.

**The fix.** A follower that has been told of a later term expects no accounts from its old leader. It judges tunnels to that one by [asides](bug-473-nobody-judged-a-detours-first-leg.md), like those to any other peer.

**The test.** `TestADetourThroughAFormerLeaderDoesNotFailForWantOfItsAccounts` failed before the fix. The truth now wins the tester's case, with a pause and with a restart. The lie gained 9 and 19 ticks of 150.

**What it cost.** Nothing.
