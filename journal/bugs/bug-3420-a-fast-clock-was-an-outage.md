# Bug 3420: a leader with a fast clock called every block an outage

**How it showed.** On a simulated cluster with the kernel and three witnesses, the leader's clock was a minute ahead of the others'. It told of an outage in 229 blocks in a row.
Each began the wait again, and any pending notice. So nothing could be settled for as long as that replica led, and it had no reason to stop.

**The cause.** Two features met. [A fast leader gives its blocks the others' time](../the-applications-clock.md), and [a late block counts as an outage](../witnesses.md).
The second compared the leader's own clock with the last block's time. A clock that was fast by a block time and 10 s was enough.

**The fix.** The gap is between the two blocks' own times, as it is for the runs of a history. A clock that is set, or a change of leader, now costs at most one outage, which the witnesses end in a block.

**The test** is `TestALeaderWhoseClockIsFastTellsOfNoOutage`, which failed before.
