# Bug 160: a flood that waited for its victim

**How it showed.** CI found it. `TestUsersWithConnectionsOfTheirOwnAreSavedDuringAFlood` failed now and then, because the flood's `burn` had made fewer than 100 connections. The drill itself held every promise.
Six more runs made 80, 91, 100, 101, 831 and 973.

**The cause** was in the test. Ten lines made nearly all of those connections, and each waited for the answer to its hello before it made the next. The port serves the cheapest hosts first, and so made these wait for a second or more.
The better the defence worked, the fewer the connections.

**The fix.** `burn` has 16 more lines, which hang up after a second whether or not they were answered. The old lines and all the limits are as they were, so the replica bears more than it did.
Since the new lines alone reach the 100 connections, the test now also wants 1,000 calls, which only the old ones can make.

**The check of the change.** Someone else found it as strict for the system, though nothing now shows that the ten old lines did their part. On four cores that he shared with other work the test still failed, three times in three, with as few as 3 connections.
The flood seems to starve itself there, which is [bug 47](bug-47-tests-on-crowded-cores.md).

**What it cost.** Nothing in the system. Every scenario that aims `burn` at the public port has the 16 lines too.

**The change is not enough.** In CI, while the host withheld about 30% of the machine's time, the test failed again with 79 connections. The new lines alone should make about 190, so the cause above is not the whole of it. That part is open, as one of bug 47's failures.
