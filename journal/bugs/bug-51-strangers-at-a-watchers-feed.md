# Bug 51: strangers made a watcher's feeds unavailable while a replica hung

**How it showed.** [On a devnet](../stealing-quotes.md), 95 of 240 feeds were answered `unavailable`. No answer was wrong.

**The cause.** A watcher fetches four feeds at once, in the order of arrival. A cursor that one replica has pruned is put to all the others, and that search waits 4 s or more for one that hangs.
It holds its desk meanwhile, so 64 such calls outlast the 9 s for which any call waits.

**The fix** (`client/desks.go`). The desks are there to spare each replica, so each replica now has its own four. A call holds one only while it is asking that replica, and one that hangs fills no queue but its own.
A search that runs out of time in the queue of a replica which is answering others ends in `unavailable`. It must not pass that replica over, or a crowd could make the watcher tell of a gap that is not there.

**The tests.** `TestStrangersCannotKeepAFeedFromAWatcherWhileAReplicaHangs` and `TestACrowdMakesAWatcherTellOfNoGapThatIsNotThere`. They have the real client, stand-ins for the replicas and a simulated clock. The case on a devnet was not run again.

**What it cost.** A watcher may have four calls under way at each replica, where it had four in all.

**What was not taken.** A second set of desks for searches would have left strangers able to hold up an honest cursor that only a later replica keeps.

**The attack on the fix.** On real processes, with one of three replicas paused, 64 strangers kept asking for a pruned cursor. None of 240 honest feeds failed, and the slowest took 19 ms. The old program was not run as a control.
