# Bug 765: the TypeScript client could not read a full page of a custom guest's feed

**How it showed.** An account on a real chain made 1,300 deposits. `feed` threw "the answer is too long" at the first page, and would have for ever.
Newest first it fell back to verdicts alone, and so left out what calls had moved, with no error.

**The cause.** The client reads at most 16 KiB from a watcher, which was set for balances and verdicts. Since [bug 602](bug-602-a-feed-that-did-not-add-up.md) it also asks watchers for feeds, and its tests had only a few events.

**The fix.** A feed may take 1 MiB, as in the Go client. Other answers keep their limit.

**The test.** "it reads a watcher’s full page" in `sdk/test/changes.test.js` failed before.
