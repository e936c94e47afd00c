# Bug 5341: a leader that alone cannot reach the witnesses keeps the lead (open)

**Who found it.** A model's test of `727021fe`, on real processes.

**How it shows.** Nothing is witnessed, and `kestrel status` blames the witnesses. After a stall of 14 s, the wait had 295 ticks left. A replica that has moved invites this, since witnesses admit only the addresses that they know.

**The cause.** Only the leader calls the witnesses, and its failures there are no reason to hand over. Its list is right, so a fix of bug 5072 would leave it.

**A fix to try.** Hand over when the leader has had no quorum for some blocks and a follower has one, but do not rotate for ever when the witnesses are down.

**The test.** `TestALeaderThatCannotReachTheWitnessesHandsOver` is marked, and plays the script that first showed it.
