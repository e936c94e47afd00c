# Bug 444: an order that was left for another job was deleted with its directory

**How it showed.** A tester who tried to break the fix of [bug 362](bug-362-a-call-before-the-party.md) found it, on real processes. A job paid, left its order for an equal one, and deleted its directory as always. The other was refused, and so was every later job for that payment, until the trace was deleted by hand.

**The cause.** The order was left in a place that a caller who has heard of success may delete.

**The fix** (`internal/ui/wallet/traces.go`). A command that succeeds and leaves its order copies it into the trace. If the whole directory has gone, the next equal command takes the order from there, reports it, and wipes the trace.

**The test** is `TestJobsThatOverlapAndDeleteTheirKeysPayOnceAndRefuseNoLaterOne`.

**What it cost.** A trace may now hold an order after its path. An earlier release takes that for a lost order, and refuses. The slower job is still refused if it looks while the directory is there, and then the next equal command is taken for its retry.

**What we did not do.** To let such a trace lapse once both commands have ended would have the refused job's retry pay again.

**The rest of it.** On crowded cores, 1 of 108 rounds on real processes still ended with every later job refused. By reading, there were two ways to that.
A directory that had been made again did not count as gone. So a bequest now says which directory held it, by the inode and the time of its `chain` file. And a command that sent the order again wrote over the bequest, which it now leaves.

`TestAnOrderThatWasLeftIsReportedThoughItsDirectoryHasBeenMadeAgain` shows the first way. The second has no test of its own. On crowded cores, none of 347 such rounds on real processes then left a payment refused.
A job that *fails* and deletes its order still has that payment refused, and is meant to ([bug 350](bug-350-a-key-that-is-unpacked-for-each-job.md)).
