# Bug 514: the page dropped an order as it expired

**How it showed.** A tester of the clients found it, in Chromium with real processes. A withdrawal was not sold, and the user made eight other moves. When it expired its row vanished, so the page never said "not made".

**The cause.** The page listed the eight newest entries and the unfinished ones. That suits a saved move, which the feed goes on showing, but an expired or forgotten order is in no feed.

**The fix.** Only saved entries drop out of the list.

**The test.** One in `sdk/test/wallet.test.js` failed before the fix. The tester's script passes with it.

**What it cost.** Orders that were not made stay on the first page of the list for good, below the newer moves.
