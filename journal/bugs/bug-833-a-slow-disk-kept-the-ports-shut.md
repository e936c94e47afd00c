# Bug 833: a replica that was reading its states kept its ports shut

**How it showed.** A start synced and then read every part before it opened a port. In the simulated cluster, with 0.7 s for each file and 24 parts, a wiped seat that reached only that replica had the state after 33.8 s.
The largest state has 2,048 parts, and the seat's budget is 240 s. A replica that had lost its files was quicker than one that had them.

**The fix.** The store reads in the background, and takes and serves parts meanwhile. A start waits 3 s for it, and then opens its ports and fetches from its peers whatever it has yet to read. The wait no longer depends on the files of parts.

- The store writes and deletes nothing until it has read every file, so one of a later release is still left alone. If that is found late, the replica stops then.
- It syncs each file as it reads it, in place of the start's sync of that directory ([bug 711](bug-711-a-copy-that-was-only-in-memory.md)). Only then does the file count as a copy.
- The boot gate stays shut until all are read, as it did. Meanwhile the replica's status counts the unread ones as lost.

With no wait at all, every ordinary restart would fetch a state that it has. With this one, a replica that needs a little more than 3 s fetches some parts for nothing.

**What is left.** A start still reads the genesis, the log and the archive first, since those say which chain it serves and which keys have been replaced. A replica whose disk holds those back is down for that long.

**The test** is `TestAWipedSeatGetsEveryPartFromAReplicaThatIsStillReadingItsOwn`, which allows 6 s, and failed before.
