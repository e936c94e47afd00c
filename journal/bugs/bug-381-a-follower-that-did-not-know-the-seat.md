# Bug 381: a follower that was behind turned away a seat that it did not know

**How it showed.** The author of the fix for [bug 380](bug-380-a-seat-that-was-heard-and-had-no-parts.md) found it by reading, and then in a test. A seat was taken, or got a new playing key, after the last block of the one follower that it reached.
That follower refused its knocks. So no tunnel was tried, none failed, and the ticks went on without the seat. No theft was run on real processes.

**The cause** is that of bug 380. A follower that relays while it is behind took the list of seats from its own ledger.

**The fix.** While a replica does not serve, it asks every peer twice a second who holds the seats, and admits callers by that list if it is of a later block than its own.
A peer that does not serve passes on what it has heard from one that does. A list that nobody has repeated for 5 s gives way to any other, so one that a restore has undone does not last.
The leader still judges each relayed knock by its own ledger.

**The test.** `TestAFollowerThatIsBehindRelaysSeatsThatItsLedgerDoesNotKnow`.

**What it cost.** Peers have a new request, `/seats/1`, whose answer is 13 KB with 200 seats. Seats have no say in how often it is made.
