# Bug 832: verdicts that bug 650 had stored were still given out

**How it showed.** At each start a watcher of `1bacc1fe` copied the recorded epoch's verdicts out of the state. After a guest had stopped, those were an older epoch's ([bug 650](bug-602-a-feed-that-did-not-add-up.md)).
The fix stopped the copying, but the files were still read. So a lost deposit was "accepted" and confirmed, until a feed happened to have its epoch executed again.

**The cause.** Nothing in a file said how its verdicts had been found.

**The fix.** For a custom guest the files now have version 3, and those of version 2 are left on the disk and not read. The first call for such an epoch has the chain executed again, as for a damaged file. The built-in guest never stops early, so its files stay as they are.

| other option | why not |
|---|---|
| Believe a file that has one of changes beside it | That is a guess, and a crash between the two writes makes it wrong for good. |
| Believe the old file if the blocks are pruned | Nothing can tell a stale one from a true one then. "Not found" is true, and a feed already stops at such an epoch. |

**The test** is `TestAWatcherBelievesNoVerdictThatAnEarlierReleaseStoredForACustomGuest`, which failed before. Two fixtures now name their files as the daemon does.
