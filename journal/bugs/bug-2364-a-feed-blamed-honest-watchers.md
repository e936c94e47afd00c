# Bug 2364: a feed with no cursor blamed honest watchers

**Found by** the tester of the clients, with `feed-blames-watchers.sh`.

**How it showed.** On a pruned chain with a custom guest, over half of the runs of `kestrel feed` said that a watcher lied. TypeScript's `followFeed` ended likewise.

**Cause.** Each watcher began at the floor of the replica that it asked, and those differ.

**Fix.** Both compare and list from the highest floor. The cost is that one watcher can keep events that are older than `reference_blocks` out of such a list, which then names its floor.

**Test.** `TestAWatcherWhoseReplicaHasPrunedMoreIsNoLiar`, and `sdk/test/restore.test.js`.
