# Bug 572: a leader that read an epoch's messages slowly kept the lead

**How it showed.** A tester who attacked the fix of [bug 566](bug-566-a-leader-that-could-not-read-an-inbox.md) found it, on real processes. A replica restarted, took 200 ms to read each old block, and won an election.
A validator that had lost its disk reached only that replica, never got the epoch's messages, and a lie took half the escrow.

**The cause.** A leader handed over for a list of causes, and slowness was not on it.

**The fix.** The result is judged too. A leader that has lacked some of the recorded state, or of the closed or open inbox, for 16 block times (at least 4 s) hands over, whatever the reason.
A peer must answer it, and must hold the state if only that is lacking. So a state that every replica lacks moves no lead. [Bug 571](bug-571-a-leader-that-can-call-no-peer.md) says why the answer matters.
The replicas cannot ask each other about inboxes, so the wait doubles each time that the lead comes back while the lack lasts.

**The tests.** `TestALeaderThatReadsAnInboxSlowlyHandsOver` and `TestALeaderThatStoresTheRecordedStateSlowlyHandsOver` hung before the fix. `TestHowLongALeaderBearsALack` checks the waits.
The truth wins the tester's case with the fix.

**What it cost.** A sound leader that needs longer than that to refill hands over needlessly. Nobody has measured how near that comes at the reference size.
If the followers cannot reach each other, the heir cannot win. A tester saw four such hand-overs in 80 s, and each stopped blocks for 2 to 4 s.

**What the rule does not see.** A leader that holds every part, and only reads them slowly, lacks nothing ([bug 574](bug-574-a-leader-that-gives-parts-slowly.md)). And a replica that wins the lead three or four times during one lack bears it for about the whole budget for absence, in all. No run has tried that.
