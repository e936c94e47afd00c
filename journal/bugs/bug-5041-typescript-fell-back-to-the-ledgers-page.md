# Bug 5041: TypeScript's feed, newest first, fell back to the ledger's page

**Who found it.** A model's record of clients' requests.

**How it showed.** With one of two watchers down, `client.feed` summed to $1 where $4 had been paid, with no error. The wallet page's history is that call.

**The cause.** As in [bug 5040](bug-5040-newest-first-left-out-payments.md), a failure was dropped in that direction alone.

**The fix.** It throws in both. A mark on the page was the other way, but a program that was written before the mark would have ignored it.
The wallet page asks the ledger itself after such a failure, and says that payments by applications may be missing. It says so too if it has no watcher.

**Tests.** "it gives no page without what applications paid, in either direction" in `sdk/test/changes.test.js`, and "says so if its history lacks what applications did" in `wallet.test.js`.

**What it cost.** A program that reads newest first must handle an error while a watcher is down, or use `client.ledger.feed`.
