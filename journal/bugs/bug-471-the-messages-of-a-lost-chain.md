# Bug 471: a follower gave a seat the messages of a lost chain

**How it showed.** A tester who attacked the fixes of bugs 430 and 431 found it, on real processes. After an accepted loss, a follower got its old disk back, and the validator reached only that follower.
It was relayed, so every block was a tick. But it never finished executing the epoch, and a lie took half the escrow.

**The cause.** A replica keeps messages by their numbers, and leaves their root for the receiver to check. The old disk had other messages under those numbers. The seat refused them and asked again, and the follower [borrows](bug-380-a-seat-that-was-heard-and-had-no-parts.md) only what it lacks.

**The fix.** A follower that is behind checks its own messages against the root that was asked for, and borrows them if they differ.

**The test.** `TestAFollowerThatIsBehindBorrowsMessagesThatAreNotThoseAskedFor` failed before the fix. The tester's case was played once with it, and the truth won. Another tester then attacked it in three games on real processes, and it held.

**What it cost.** Such a follower hashes each part of an inbox that it serves.

**Two more suspicions** of the same tester. A validator's check of older epochs could be given a lost chain's messages too, which is [bug 495](bug-495-old-messages-that-were-kept-by-asking.md).
But an old disk's height does not make a seat's other links seem to lag, since a replica that does not serve puts no height in its heads. `TestAReplicaThatDoesNotServeTellsNoHeight` keeps that so.
On real processes, with an old disk 260 blocks above the ledger, the validator replaced no link, and the truth won.
