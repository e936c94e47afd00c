# Bug 2056: `followFeed` waited for ever on errors that cannot pass

**Who found it.** The tester of the clients.

**How it showed.** A client with no watcher stopped in silence once anyone transferred it a cent. So did one whose watcher had lost a verdict with its disk.

**The cause.** Neither error was among those that end a feed.

**The fix.** It ends with `NoVerdict` if there is no watcher or they disagree, and with the watcher's error if that has lost the verdict, or if a portal, a login or another server has its address. It waits while the replica that keeps most is away. Going on past the transfer would skip a deposit for good, so it does not.

**The cost.** A program with no watcher can be stopped by anyone, now aloud. It must name one.

**The tests.** Seven of the eight cases in `sdk/test/ends.test.js` failed before; the eighth is a watcher that comes back. `follow-feed-no-watcher.sh` and `follow-feed-hangs.sh` now exit 0.
