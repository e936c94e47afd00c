# Bug 343: a strict firewall that was loaded late still went unnoticed

This is a hole in the fix of [bug 271](bug-271-a-firewall-that-came-later.md).

**How it showed.** With `nf_conntrack_tcp_loose` at 0, a firewall never tracks a connection whose start it has not seen. In a test with a real one, a seat's old connection so passed for proof that the port was untracked.
The replica would have gone on ticking while a full table kept a restarted validator out. The theft itself was not run.

**The cause.** A connection was taken to show what the firewall does with new ones.

**The fix.** Under that setting it shows nothing, so a full table stops the ticks.

**The test.** `TestAConnectionThatAStrictFirewallNeverTookUpDoesNotShowThePortUntracked`, which fails without the fix.

**What it cost.** Under that setting a leader makes no tick while its table is full, even if its seats' port is untracked. The default setting is not affected.
