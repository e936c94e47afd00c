# Bug 115: a replica refilled itself from a disk from before an accepted loss

**How it showed.** After a restore, one replica was started on its disk from before the loss, as the runbook allows, and waited behind its gate. Another was then emptied, and took its blocks from that one.
It said `ready`, confirmed a withdrawal that had been given up, and denied one that was saved. It still did so several seconds later, and nothing was reported as damage.

**The cause.** The fix for [bug 20](bug-20-old-disks-and-foreign-tables.md) doubted blocks only on the replica that had the old disk. An empty archive had no anchor, and nothing compared the newest block that it fetched
with the snapshot that it had just taken. All the older ones were then tied to that wrong block.

**The fix.** The archive always knows the ledger's head, or the snapshot to which it is moving, and takes no other block at that height. On a chain that has ever accepted a loss, it takes
a peer's block only when the hashes lead to it from above, since an old disk's chain may also end just below the head.

**The tests.** `TestAReplicaThatRefillsTakesNoBlockFromADiskFromBeforeAnAcceptedLoss` failed before the fix. So did the same story on five real processes with TLS, which gives the right answers now.
`TestAnEmptyArchiveTakesNoBlockThatWasGivenUpFromAPeer` has both lengths of the old chain.

**What it cost.** One more hash of a header for each block. After a loss, a replica fetches no block from below one that no peer has. No format changed.

**The attack on the fix** was only read, in the change itself and not the whole archive. No way was found.
