# Bug 49: a flood of calls keeps out a seat that can show no badge

**This bug is open.**

**How it shows.** If a path drops UDP, or SYNs that carry data, the seat has no [badge](badges.md) to show, and waits in the queue that strangers fill. Under the flood of the tests, on two cores,
it got in within 0.9 s once in 40 tries. Calling as a validator does, it needed from 1.5 s to 8.2 s in eight tries. A connection that is already made is not touched, so this adds to each restart and each new dial.
No theft was run, and a stronger flood would keep it out for longer. The test leaves out the hail; no path that drops SYNs with data was run.

**The cause.** The kernel picks a queue by the first packet. A plain SYN has no field that a process may set and that no router rewrites.

**The test.** `TestAFloodOfCallsCannotKeepOutASeatWhoseHailsAreDropped`, which is marked as expected to fail.

**What failed.** We had the seat begin a new call every 20 ms, as it does with hails. It then needed from 1.1 s to 2.7 s, which is better but still no bound. It would also hand whoever holds one twin's path
fifty knocks a second, enough to change the ticket under the other twin's every call ([bug 60](bug-60-one-twin-used-against-the-other.md)). So it was not kept.

**A second attempt** sorted calls by their first data instead. A plain SYN goes to a listener with no room, which answers it with a SYN cookie and drops all else. The kernel then picks a listener again for the packet that holds the knock.
In a trial with bare sockets, 10 calls of 10 reached their lobby while the common queue was full. But the first call at an idle port got no cookie and was lost, as was every call once cookies were turned off.
And it does not mend the case in the test. A validator that has just started knows no salt and no replica's key, so it has no badge to put in any packet, and without UDP it can learn them only through the common queue. So it was not built.

**An overheard knock** can still be spent by someone nearer to the replica. He could as well reset the connection, so he holds that path. Since [bug 2](bug-02-relays-shared-one-ticket.md) the knock is of no use against any other.
