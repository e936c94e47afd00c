# Bug 566: a leader that could not read an epoch's messages kept the lead

**How it showed.** A tester of the core found it, on real processes. A replica restarted with one old file of blocks that it could not open, and later won an election.
A validator that had lost its disk reached only that replica, never got the epoch's messages, and a lie took half the escrow. The replica called its disk whole, and never named the file.

**The cause.** It is that of bugs [478](bug-478-a-leader-that-could-not-store-its-state.md) and [567](bug-567-a-leader-that-could-not-store-an-upload.md).
A follower borrows what a seat needs, and a leader cannot. But only one kind of failure, in one place, made a leader hand over.

**The fix.** One rule, in `internal/replica/baddisk.go`, replaces that of bug 478. A leader hands over once its disk has kept it from giving or taking a part for 4 block times, and at least 1 s.
That is so while it lacks a part of a state that the disk has refused, or messages of the closed or open epoch whose block it has failed to read.
Only failed calls count, so liars, load and a restart cannot bring it about. A call that hangs already made a leader hand over.

The archive also names a file that it may not read, and counts its blocks as lacking. It fetches none and gives up none for that.

**The tests.** `TestALeaderThatCannotReadAnInboxHandsOverAndSaysThatItLacksBlocks` hung before the fix. `TestHowLongALeaderBearsABadDisk` checks the waits.
The truth wins the tester's case with the fix. With the fault at all five replicas the lead moved every 4 s, blocks and ticks kept their pace, and the epoch was paid. No lie was played in that run.

**What it cost.** In the case of bug 478 the leader now stays for 4 block times, where it left at once. A leader that takes longer than that to fetch a missing block of an inbox hands over too.
If every replica has the fault, the lead moves every 16 block times, and at least 4 s, until one is mended.

**What the rule did not see.** Bugs [571](bug-571-a-leader-that-can-call-no-peer.md), [572](bug-572-a-leader-that-read-an-inbox-slowly.md) and [573](bug-573-a-disk-that-gave-no-part-back.md).
