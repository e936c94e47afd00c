# Bug 431: a follower whose disk was from before an accepted loss turned away new seats

**How it showed.** The author of the fix for [bug 430](bug-430-a-follower-behind-its-gate-relayed-nobody.md) found it by reading, and then in a test. No theft was run on real processes.

**The cause.** A replica that did not serve took its peers' [list of seats](bug-381-a-follower-that-did-not-know-the-seat.md) only if that was of a later block than its own.
A disk from before an accepted loss is higher than the chain, and waits behind its gate until the chain has passed it. Until then it refused a seat or a playing key of the new chain. So no tunnel failed, and the ticks went on.

**The fix.** Behind its gate, a replica admits by any list that it has heard. The leader still judges each relayed knock.

**The test.** `TestAFollowerBehindItsGateAdmitsByALowerListOfSeats` hung before.

**What it cost.** Nothing that was found.
