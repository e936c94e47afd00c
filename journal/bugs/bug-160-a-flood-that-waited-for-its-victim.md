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

**That change was not enough.** In CI, while the host withheld about 30% of the machine's time, the test failed again with 79 connections. On two cores it made 29 and 5.

**The second cause** was in the flood too. Its 12,000 other lines share one process with these 16, which waited up to 5 s for each turn on a core. So their one second ran out while they were still dialling: in one run, all 32 times.
Now that second starts with the connection, and a line that wakes late makes every connection that was due. The rate is still 16 a second, and no limit changed. On the same two cores the test then passed twice, with 221 and 242.
